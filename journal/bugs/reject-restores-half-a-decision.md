# `reject` restored half a decision

**Found by** the tester of the engine's fixes.

**Symptom.** A pass rewrote a zip and its city, was undone and was repeated. A reject of the first pass restored only
the zip.

**Cause.** The repeated rewrite of the zip counted as a change of the city's determinant.

**Fix.** A determinant that the same reject restores has not changed.

**Test.** `ReviewTest.rejectRestoresADeterminantAndItsDependentAfterAnUndoAndTheSamePass`.
