# The undo of a load kept spread values, and reverted cells that were not its own

**Found by** independent tests of 0.3.0.

**Symptom.** A value that a pass had spread stayed if the load's rows had been deleted, if two loads had spread it together, if its row had been deleted and restored, or if a client had moved that row to
another group. The undo reverted a rewrite that had followed a client's edit, and a cell with an exception.

**Cause.** The votes were counted from the rows at the undo's marker, and from one load at a time. Logs were searched only for a row with a rewrite in its history, which a restored row lacks.
An overwritten cell counted as the cause of every later rewrite. Exceptions were checked only for spread values.

**Fix.** A deleted row is read from a retained snapshot or from the record of changes, and an undo leaves the votes that it has removed in its patch
([design](../design/load-undo.md#votes-that-are-gone)). A vote's group is the one before later writes. An overwritten cell causes only the rewrites before that write.
A cell with an exception stays, with its loaded determinants, and so does one that a reviewer has resolved. The first version kept a resolved cell also when the
undo restored its determinant, which left the row with another group's value; a random run showed that, and `rowThatLeavesAResolvedGroupLosesItsValue` does now.

**Cost.** The record has the cells of recently loaded rows that clients delete, for 8 days.

**Test.** `LoadUndoTest`: `revertsWhatDeletedRowsHaveSpread`, `revertsWhatSeveralLoadsHaveSpreadTogether`, `revertsASpreadValueInARestoredRowAndInAMovedRow`, `keepsARewriteThatFollowedAClientsEdit` and the two tests of a reviewer's cells.
