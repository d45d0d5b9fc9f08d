# Writes of many small cells ended nodes

**Found by** the tester of limits, on nodes of 128 MiB: `writeAll` calls of 10,000 rows with 120 mostly NULL cells, and one SQL
transaction of 10,000 rows with 70 cells.

**Cause.** `RequestMemory` and `ChangeSet` charged a multiple of the encoded size, but a cell of two bytes becomes objects of over
100. Flushing the memtable then built a second object for every cell.

**Fix.** Both charge per cell, so the leader refuses such a write before it reaches the log. A memtable is encoded row by row.

A second tester found that the first charges refused 10,000 rows of 14 cells, which had worked, and that a larger write in the log
of an earlier release could still end a node at each start. With [encoded memtable rows](bug-upgrade-replay-out-of-memory.md) the charges
are lower, and a replica decodes such a write one mutation at a time (`UpgradeCompactionTest.writeOfManyCellsIsNotDecodedWhole`).

**Cost.** A node of 128 MiB accepts about 10,000 rows of 20 cells in one write, and one of 2 GiB accepts every write of 3 MiB.

**Tests.** `SmallHeapProcessTest.writeWhoseCellsExceedTheHeapIsRefused` and `transactionWhoseCellsExceedTheHeapIsRefused`.
