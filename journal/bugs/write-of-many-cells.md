# Writes of many small cells ended nodes, and then were refused

The tester of limits ended nodes of 128 MiB with `writeAll` calls of 10,000 rows with 120 mostly NULL cells, and with
one SQL transaction of 10,000 rows with 70 cells.

## Cause

A cell of two bytes became objects of over 100: in the SQL transaction, in the mutations of its commit, in the leader's
validation, in each replica's execution, in the memtable and in its flush. Only a multiple of the encoded size was
charged.

## Fix

The first fix charged per cell, so that the leader refused such a write. That lowered a documented limit: 128 MiB
accepted 10,000 rows of 13 cells, and after a second attempt of about 20. A comparison of `limits.md` with its earlier
version showed that. The limit on a request's fields also refused 10,000 mutations with 11 comparisons each, which fit
in the request pool.

No step holds an object for every cell. A transaction keeps `EncodedCells` and converts one row at a time. The leader
validates one mutation at a time, a replica decodes a write of over 100,000 cells in the same way, and a large memtable
has [encoded rows](upgrade-replay-out-of-memory.md). The remaining objects, at most 11 MB, are charged after the
request's admission, so they delay other requests but refuse none for good. `FieldCountLimit` counts only fields that
allocate.

A second tester then ended a node with eight clients, and again at each start. Six shards each held a parsed write of 6 MB, beside 30 MB
of memtables, and at the start four shards each read a memtable file of 17 MB whole. So a node applies one entry of over 512 KiB at a
time per 100 MiB of heap, `PackedPut` stores a cell in about one byte instead of four, and a memtable file is streamed.

The cost is one more encoding and decoding of the cells of an SQL write.

## Test

In `SmallHeapProcessTest`: `writesOfTheMostCellsSucceed`, `writeOfTheMostMutationsWithManyConditionsSucceeds` and
`transactionOfTheMostRowsCommits`, up to 1.38 million cells. They replace two tests that demanded the refusal.
`UpgradeCompactionTest.writeOfManyCellsIsNotDecodedWhole` covers the replay. `LargeWritesProcessTest` has concurrent clients and a restart, and `MemtableBacklogTest` the encoding. The tester's
two cases commit on three
nodes of 128 MiB.
