# A `WriteBatch` read its caller's list only at the commit

**Found by** the tester of clients, with a program that cleared and refilled one list between two calls of `addAll`. The batch was acknowledged, the first table
lacked its row, and it had the second table's row instead.

**Cause.** `addAll` stored the list itself. An earlier fix of the same kind copied it in `commitAsync`, which is too late, and left the mutations shared. Those are
mutable too, and a write encodes them again after a split, when `writeAsync` has long returned.

**Fix.** `addAll`, through which every write passes, encodes each mutation at once. The commit needed that message anyway. Keys, filters and scans are immutable already.

**Two failed attempts.** The first fix copied each mutation, which I took for cheap. `SmallHeapProcessTest.transactionOfTheMostRowsCommits` then ended its node of 128 MiB. I guessed that the second map
was the cost, and shared it until a change, which did not help: a SQL transaction passes a lazy list, so its 10,000 mutations had never existed at one time.

**Test.** `ReusedMutationTest`.
