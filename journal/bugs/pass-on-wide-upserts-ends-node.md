# A pass on a wide table after an upsert aborted or ended its node

**Found by** the tester of the memory fixes.

**Symptom.** A table had 1,600 columns and 1,000 rows, and an upsert changed all cells. The next pass ended a node of 128 MiB with
`OutOfMemoryError`, also at 06095eaa.

| Cause | Fix |
|---|---|
| `TableSample` decoded the histories of all sampled rows at once, at 270 kB each | It decodes one row at a time |
| It held the whole sample four times | A large sample takes several rounds, and can spill |
| It retained a model of every column | Only columns under a rule get one. Beyond a quarter of the jobs' limit, a model is referenced weakly |
| `RowTimeline` retained the history of every cell, which no batch had reserved | It retains those under a rule. `BatchPlan` and `MinorityRowReader` count them |
| `KeySample` ran one hasher per core, of 3 MB each under 1,500 rules | The available memory bounds its tasks |

Heap dumps showed the first and the last cause. The others were found in the code.

**Result.** On one node of 128 MiB, the passes after each of three upserts commit: with 3 rules on 1,000 rows, and with 1,500 rules on 3,000.

**Cost.** Not timed. The sample is read by row instead of by column, and the candidates for the source column are counted on one thread.
A sample above 2 MiB and a sixteenth of the available memory takes further rounds, which a trailing byte in a worker's message announces.
Rows with long histories make smaller batches.

**Test.** `SmallHeapProcessTest.passRepairsAWideTableAfterAnUpsertOfAllCells`. `passWhoseSampleExceedsTheHeapCommits` used to expect an abort.
