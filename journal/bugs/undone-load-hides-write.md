# An undone load hid the writes before it

**Found by** independent tests of 0.3.0.

**Symptom.** Load A wrote a cell, a client or load B wrote the same value, and load C wrote it again. Undoing C and then A reverted the client's edit, and deleted B's rows.
C did not have to change anything, so a nightly full export sufficed.

**Cause.** A cell has only its last write position. The undo took an undone load's position for no write, and then let the value decide. It also took a load of which one file was undone for wholly undone.

**Fix.** A load records the write positions that it replaces, and `WriteResolver` follows them back, file by file. A write whose predecessor is unknown protects its cell. See [the design](../design/load-undo.md#undoing-several-loads).

**Cost.** A larger record of changes, also for rows that a load leaves unchanged.

**Test.** `LoadUndoTest.undoneLoadHidesNoEarlierWrite` and `FeedModelTest`. The latter replaces `LoadUndoTest.matchesAModelAndAFollowerOfTheChanges`, whose model had copied the
guess from the code. The new model keeps every write of a key, and has the same check of a copy that follows the changes.
