# The undo of one file discarded another file's changes

**Found by** independent tests of 0.3.0.

**Symptom.** Two files of a load had events of one key. Undoing the later one also deleted the row that the earlier had inserted, lost its update, and restored the row that it had deleted.

**Cause.** Losing rows were dropped at the staging, and the record attributed the key's whole difference to the winner's file.

**Fix.** The [event chains](../design/event-chains.md) keep each file's last writes, and the record has them. The undo replays the load with and without the file, and reverts the difference.
A key with too many events for that is skipped and counted. For a load of an earlier release that had duplicates, `--file` is refused.

A test of this fix found the same loss under `--on-duplicate first`, which discards the later file's row. The model had discarded it too, and so agreed. Skipping and counting such keys was safe, but no undo.
A chain now begins with the key's candidates: each file's first row and first deletion among equally new rows. They never apply at the commit, but the record has them, with the stored cells and the tombstone that they would replace,
even if the load changed nothing. The staging and the undo select from them with one `FirstRowFilter`. Three things followed that the first design had missed:

- An undo can now add a deletion. Its tombstone goes below that of a client who has deleted the key since.
- The cells that it gives to a discarded row have no write position, so the undo of an earlier load takes them from the record.
- A file's second row could apply if its first had lost, and the pruning of over 4,096 rows depended on their order of arrival. Only candidates are kept now, in any order.

**Cost.** A key that several files have is copied once more at the staging, and its events are in the record. Under `first`, so are its candidates.

**Test.** `LoadUndoTest.undoOfOneFileLeavesTheResultOfTheOther` and `undoOfOneFileAppliesTheRowsThatItHadDiscarded`, `LoadEventsTest.undoOfOneFileSkipsAKeyWhoseEventsWereTooManyToRecord` and `FeedModelTest`.
