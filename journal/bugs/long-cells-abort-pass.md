# A pass on many long cells aborted on memory, or ended nodes

The tester of limits found that 200 violating groups of 300 kB cells among 20,000 groups abort a pass on 128, 256 and
512 MiB. Another case, one group of 6,000 or 9,000 distinct values of 3 kB, did not repeat. `HeapLimitProcessTest`
showed a worse effect of the same cause: a `merge` of the shape `LONG_VALUE_WINS_A_LARGE_GROUP` ended all three nodes,
and a pass on `WIDE_ROWS` ended one, also at 06095eaa.

## Cause

Three attempts had changed the estimates of `BatchPlan` and `KeyedAggregation` without a measurement. The best committed
on 512 MiB only, and we concluded wrongly that the votes would need values by reference. Heap dumps at the refused
reservation showed two sites.

On 512 MiB, 113 MB were the messages of `ChangeSender`. It tested the size of a round only after a slice of rows, which
it assumed to have 1 KiB each. The changes of one key are buffered without a reservation, which ended the nodes.

On 128 MiB, only 71 MB were live, half of them spillable. `KeyedAggregation` had reserved 16 bytes for each byte of a
request, which is right only for short records.

## Fix

A slice of `ChangeSender` also ends when its tuples fill a round. `KeyedAggregation` charges 3 bytes for each byte
beyond 1 KiB per record. `BatchPlan`, whose sample of 16 rows can miss the long cells, ends a batch earlier for each group whose
encoded summary exceeds 2 KiB. Reserving that bound too aborted the pass of `UndoRowSizeTest`, whose one group has 6 MB.

The test then still failed in about one run of ten. The last batch stayed loaded during the aggregation, and a key range
with four long groups left as little as 0.2 MiB. A worker with several batches releases it first, which left 12 MiB.

The lower charge exposed another mistake, and a dry run of `LONG_VALUE_WINS_A_LARGE_GROUP` ended a node in 5 of 12 runs.
A `MessageWriter` that grew from 32 to 64 MiB reserved only the difference. A large one requires room for both buffers
(`MessageWriterMemoryTest`). That dry run then aborted, for [another reason](long-winner-aborts-pass.md).

The table commits on one and on three nodes of 128 MiB. An ordinary pass pays two additions per rewritten row, one
length per selected row, and a scan of the first few requests of each message.

## Test

`SmallHeapProcessTest.passRepairsAFewHundredGroupsOfLongCells` and
`HeapLimitProcessTest.mergeThatCopiesALongValueIntoALargeGroupCommits`.
