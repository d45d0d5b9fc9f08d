# A pass on many long cells aborts on memory (open)

**Found by** the tester of limits. Of its cases, one group of 6,000 or 9,000 distinct values of 3 kB did not repeat: both passes
committed on three nodes of 128 MiB. Another did: 200 violated groups of 300 kB cells among 20,000 groups abort on 128, 256 and
512 MiB. The pass changes nothing, and no node ends.

**Cause.** `BatchPlan` takes the cell size from 16 rows and expects three copies, and `KeyedAggregation` plans its key ranges for
requests of similar size.

| Attempt, single runs | 128 MiB | 256 MiB | 512 MiB |
|---|---|---|---|
| Each entry's size comes from its group's summary | Aborts | Not run | Not run |
| ... and a long request is charged 4 times its bytes, not 16 | Aborts | Aborts | Aborts |
| ... and 12 copies of a cell are expected | Aborts | Aborts | Commits |

The last attempt fails in the buffers of the exchange. None was kept: they add work for every disputed row of every pass, and move
only the heap at which it aborts. A fix needs values by reference in the support and the votes.

**Test.** `SmallHeapProcessTest.passRepairsAFewHundredGroupsOfLongCells` is expected to fail.
