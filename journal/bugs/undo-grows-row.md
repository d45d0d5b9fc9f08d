# An undo or a reject grew a row beyond every limit

**Found by** the developers, when [passes got a row limit](pass-grows-row.md).

**Symptom.** Two passes each replace six cells of 1 MB in one row, and a client writes six more. Undoing both gave a row of
18 MB on a simulated node of 128 MiB, which is above the limit of a load's input. Each further pass and undo would add to it.

**Cause.** Only the patch of a repair was checked.

**Fix.** `RestoredRowCheck` applies the same `RowGrowthLimit` while the patch is written. The undo or reject aborts and names
the row, and succeeds once the row is smaller. Skipping the row would have made the undo partial and final. Only a row with a
large restored cell costs a read.

**Test.** `UndoRowSizeTest`, which failed without the check.
