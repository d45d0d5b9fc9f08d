# The undo of one file discarded another file's changes

**Found by** independent tests of 0.3.0.

**Symptom.** Two files of a load had events of one key. Undoing the later one also deleted the row that the earlier had inserted, lost its update, and restored the row that it had deleted.

**Cause.** Losing rows were dropped at the staging, and the record attributed the key's whole difference to the winner's file.

**Fix.** The [event chains](../design/event-chains.md) keep each file's last writes, and the record has them. The undo replays the load with and without the file, and reverts the difference.
A key with too many events for that is skipped and counted. For a load of an earlier release that had duplicates, `--file` is refused.

A test of this fix found the same loss under `--on-duplicate first`, which discards the later file's row. The model had discarded it too, and so agreed. Applying that row in the undo would
write cells and delete rows that the load never touched, and the record lacks their old values. Such a key is therefore skipped and counted too, until all files are undone
(`LoadUndoTest.undoOfOneFileSkipsTheKeysWhoseOtherRowsWereDiscarded`).

**Cost.** A key that several files have is copied once more at the staging, and its events are in the record.

**Test.** `LoadUndoTest.undoOfOneFileLeavesTheResultOfTheOther`, `LoadEventsTest.undoOfOneFileSkipsAKeyWhoseEventsWereTooManyToRecord` and `FeedModelTest`.
