# After an undo, the corrected feed was skipped

**Found by** independent tests of 0.3.0.

**Symptom.** The corrected feed exited with 0 and loaded nothing if it had the undone load's `--load-id`. Under `--if-newer` it lacked the keys that the undone load had deleted without a stored row.

**Cause.** The search for a load id ignored undos. A deletion without a row was not recorded, and no patch entry could change a tombstone.

**Fix.** An undone load no longer holds its id. If only some of its files are undone, neither loading nor skipping all files is right, so the id is refused. A load records the tombstone
that it replaces, and an `UNDO_TOMBSTONE` entry restores it. The restored one expires from the files by the time of the undo: by its own older time, a compaction would
drop it first and uncover the undone one.

A test of this fix found the tombstones of a load from before `finalize` still in force. Its undo now finds them by their time. Before `finalize`, 0.3.0 could not apply such an entry, so the undo
counts those keys as skipped (`LoadEventsTest.undoRemovesTheUnrecordedTombstonesOfAnEarlierRelease`).

**Cost.** One more patch entry per deleted key. A late retry of the bad feed with its old id now loads it again.

**Test.** `LoadUndoTest.correctedFeedLoadsWithTheIdAndTheSequenceValuesOfTheUndoneOne` and `LoadEventsTest.undoneTombstoneStaysHiddenUntilItHasExpired`.
