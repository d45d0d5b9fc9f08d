# Writes of many small cells ended nodes

**Found by** the tester of limits, on nodes of 128 MiB: `writeAll` calls of 10,000 rows with 120 mostly NULL cells, and one SQL
transaction of 10,000 rows with 70 cells.

**Cause.** `RequestMemory` and `ChangeSet` charged a multiple of the encoded size, but a cell of two bytes becomes objects of over
100. Flushing the memtable then built a second object for every cell.

**Fix.** Both charge per cell, so the leader refuses such a write before it reaches the log. A memtable is encoded row by row.

**Cost.** A node of 128 MiB accepts about 140,000 cells in one write, and one of 2 GiB accepts every write of 3 MiB.

**Tests.** `SmallHeapProcessTest.writeWhoseCellsExceedTheHeapIsRefused` and `transactionWhoseCellsExceedTheHeapIsRefused`.
