# A `WriteBatch` read its caller's list only at the commit

**Found by** the tester of clients, with a program that cleared and refilled one list between two calls of `addAll`. The batch was acknowledged, the first table
lacked its row, and it had the second table's row instead.

**Cause.** `addAll` stored the list itself. An earlier fix of the same kind copied it in `commitAsync`, which is too late, and left the mutations shared. Those are
mutable too, and a write encodes them again after a split, when `writeAsync` has long returned.

**Fix.** `addAll`, through which every write passes, copies the list and each mutation. Keys, filters and scans are immutable already.

**Cost.** One small map per mutation. It was not measured.

**Test.** `ReusedMutationTest`.
