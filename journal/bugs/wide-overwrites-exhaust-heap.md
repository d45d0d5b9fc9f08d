# Overwrites of rows with thousands of columns ended nodes

**Found by** the tester of memory limits.

**Symptom.** Four clients wrote 200 rows of 3,500 one-byte cells to each of 8 partitions, and then other values. After 11 writes, nodes
of 128 MiB ended with `OutOfMemoryError`, and again at their restart.

**Cause.** `MergedRow` estimated a changed cell by its length, but the cell's objects and decoded history take about 400 bytes.
`MergedRowWriter` therefore kept 64 such rows, over 50 MiB, and did not count them for its `BuilderPermit`. It also had a decoder per column.

**Fix.** The estimate includes the cells and the whole history, and the permit covers the group and the arriving row. A group takes at
most half of a builder's heap, plus one row. Columns beyond a count that follows from the heap, about 320 on 128 MiB, are copied without a decoder.
`UnmergedLookup`, which held up to 2,048 decoded rows, holds one at a time.

That alone let a crashed directory start, but reads after a restart still ended two nodes. Their dumps had 18 and 36 MiB in the open
columns of deltas. A soft reference held those of wide deltas at first; a [bounded cache](wide-segments-retain-sections.md) replaced it.

**Cost.** A merge loops over each changed row's cell histories once or twice more. Groups are smaller on heaps below 800 MiB.

**Test.** `WideRowMergeTest.writerCountsAndBoundsTheDecodedHistoriesOfItsGroup` and
`WideTableHeapTest.openColumnsOfWideDeltasAreCollectedAndReopened`. The lookup has no test of its memory.
