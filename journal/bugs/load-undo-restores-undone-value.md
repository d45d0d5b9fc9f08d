# Undoing several loads wrote an undone load's value back

**Found by** a test of the [fixes of spread values](load-undo-misjudges-rewrites.md). With a pass after each of two or three bad loads, 41 of 67 random rounds ended wrong after all were undone.

**Symptom.** A pass spread load A's Boston to a row with Quincy. Load B wrote Salem, and the next pass rewrote that to Boston. The undos of B and A left Salem.
If B had deleted and inserted a row of A, and a pass had corrected it, that row stayed.

**Cause.** The undo walked a cell's rewrites backwards by value, including those of B's value and those that an earlier undo had reverted. For the replaced row, B's undo
had no cell to restore, and the missing entry meant that it had kept the row. The model test has one load per group, so it saw neither.

**Fix.** `CellRestorer` reads the logs in order, and drops the rewrites that an undo has reverted, and those between an undone change of the cell and its undo. An `UNDO_REPLACEMENT` entry
marks a restored row that needed no change.

**Cost.** None outside an undo.

**Test.** `LoadUndoTest.restoresNoValueOfAnUndoneLoad` and `revertsNoRewriteTwice`.
