# One group whose distinct values exceed the heap ended a node

**Found by** the tester of limits. On 128 MiB, `check` or `repair` ended the node with `OutOfMemoryError` if one group had
110 distinct values of 1 MB, or 30,000 of 4 kB.

**Cause.** Reading a spilled variant makes a heap copy, and `GroupSummarizer` retained the copies of a whole group.
`Recheck` did the same with the variants that remain after the repair. With those two fixed, three nodes still ended, because
`SplitGroups` sent all values of a split group in one round.

**Fix.** `GroupSummarizer` keeps four integers per variant, and reads a cell from the store whenever it needs it. `Recheck`
compares each variant with the group's first cells. The same code runs on every heap, so the result does not depend on it.
`SplitGroups` sends one round's worth of values at a time. `SPLIT_UPDATE` says whether more follow, and no worker summarizes
its counts until none do.

**Cost.** With several value columns, sorting a spilled group copies two cells per comparison. A split group whose
values exceed a round takes further rounds.

**Test.** `SmallHeapProcessTest.passRepairsAGroupWhoseDistinctValuesExceedTheHeap`.
