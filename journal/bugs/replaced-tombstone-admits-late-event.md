# A deleted row returned after its tombstone was replaced or left stale

**Found by** independent tests of 0.3.0.

**Symptom.** A feed deleted a key at LSN 10, a client inserted and deleted it, and a late event with LSN 9 inserted it again. A load without `--if-newer` that updated and deleted a key left the
stored row's tombstone, so a replay with `--if-newer` inserted the row. `--dry-run` did not count the cells that a deletion and an insert set to NULL in columns that the file lacked.

**Cause.** A key's newest tombstone replaced the earlier one, whatever their sequence values. The other two came from [collapsing the events](staged-events-overwrite-write.md).

**Fix.** The tombstone of a delete without a sequence value keeps the last one that had such a value, with its own time. Taking the greater of all values was the first idea, but a memtable keeps only its last
delete, so replicas that seal at different positions would have disagreed.

A fourth report is no bug: the undo of a deletion does not restore the row if a later load has deleted the key again with a greater LSN. Without the undone load, that later one would have deleted
the row. The undo counts it as skipped, and restores it once the later load is undone first. The manual now says so.

**Cost.** One lookup in the tombstones' filters per merged delete.

**Test.** `LoadEventsTest`: `deletionOfAFeedOutlastsAClientsInsertAndDelete`, `tombstoneHasTheCellsOfTheLoadsOwnUpdate` and `insertFollowsADeletionThatIsAsNewAsTheStoredRow`.
