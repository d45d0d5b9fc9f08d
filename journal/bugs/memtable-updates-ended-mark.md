# A memtable updated a mark that an earlier write had ended

**Found by** the developer of the review workflow, with seed 457 of `RandomHistoryTest`.

**Symptom.** The store reported one cell too many as changed after a position.

**Cause.** A memtable applied a row's writes in column order. A later write of a lower column advanced the change
position of a marked cell before an earlier write ended the mark.

**Fix.** The writes of a row that has a mark are applied in the order of their changes. Merging any other row costs one
scan of its changed cells.

**Test.** `ExceptionOverlayTest.laterWriteOfALowerColumnDoesNotUpdateAnEndedMark`.
