# The undo of one file discarded another file's changes

**Found by** independent tests of 0.3.0.

**Symptom.** Two files of a load had events of one key. Undoing the later one also deleted the row that the earlier had inserted, lost its update, and restored the row that it had deleted.

**Cause.** Losing rows were dropped at the staging, and the record attributed the key's whole difference to the winner's file.

**Fix.** The [event chains](../design/event-chains.md) keep each file's last writes, and the record has them. The undo replays the load with and without the file, and reverts the difference.
A key with too many events for that is skipped and counted. For a load of an earlier release that had duplicates, `--file` is refused.

**Cost.** A key that several files have is copied once more at the staging, and its events are in the record.

**Test.** `LoadUndoTest.undoOfOneFileLeavesTheResultOfTheOther`, `LoadEventsTest.undoOfOneFileSkipsAKeyWhoseEventsWereTooManyToRecord` and `FeedModelTest`.
