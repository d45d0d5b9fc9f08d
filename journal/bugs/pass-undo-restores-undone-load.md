# The undo of a pass wrote the values of an undone load again

**Found by** the tester of the clients.

**Symptom.** A load changed Boston to Tulsa, and a pass corrected it. After `undo --load`, the undo or the reject of that pass stored Tulsa, and the load could not be undone again.

**Cause.** The load's undo had no entry for a cell that already had its old value. Adding one changed nothing at first, because the pass's undo compared only the value and the last write.

**Fix.** The load's undo has an entry that no log shows, which removes the load's change and the rewrite from the cell's history. An undo or a reject skips a cell whose last change is such an undo.
Skipping every cell that had changed since the pass was too much: it also skipped one that other passes had changed and changed back, which `RandomHistoryTest` noticed.

**Cost.** The entry needs cluster version 9.

**Test.** `LoadUndoTest.undoOfAPassWritesNoValueOfAnUndoneLoad`.
