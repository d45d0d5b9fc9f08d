# A conditional write ended its replicas at every replay

**Found by** the tester of limits. One transaction of 3,000 `UPDATE ... WHERE document IS NOT NULL`, about 150 kB, on documents of
100 kB ended two of three nodes of 256 MiB, and again at every restart.

**Cause.** `AtomicWrite` kept the tested cells of every row, in an array of all columns, until it had evaluated the last condition.
`RowSizeLimit` likewise kept one array of all columns per row.

**Fix.** `PendingRows` keeps only references to the write's own cells and up to 10 MiB of stored cells. `RowSizeLimit` checks
one row at a time. Every command has its old result, so a log that holds such a write replays. A limit on the bytes that
conditions read was rejected, because it would have changed the result of a committed command.

The first version cached one cell. A second tester stalled a shard for 15 s with a condition that alternated between two large cells;
`conditionThatAlternatesBetweenLargeCellsReadsEachOnce` has that case.

**Cost.** A condition on several columns does one point read per column instead of one per row.

**Tests.** `SmallHeapProcessTest.conditionsMayReadMoreCellsThanFitInTheHeap` fails without the fix. `ConditionalWriteTest` compares
the results with a model, and passes before and after.
