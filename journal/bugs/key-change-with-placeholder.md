# A changed key lost its unchanged cell

**Found by** independent tests of 0.3.0.

**Symptom.** Debezium sent a key change as a delete and a create with `__debezium_unavailable_value`. The load deleted the only copy of the cell, and stored NULL.

**Cause.** An unchanged cell of an inserted row was NULL, and was not counted.

**Fix.** A row that its own operation calls an insert cannot keep a value, so such a placeholder fails the load. It is no bad row, because `--rejects` would still apply the deletion.
Copying the cell from the deleted key would be a guess: nothing in a flattened event names that key, and the two events can be in different files. Refusing every inserted row with a placeholder
would stop feeds that start without a snapshot, so a notice counts those.

That left feeds with another placeholder, and those with only a flag such as `__deleted`. With `--delete-if`, any placeholder but an empty one now counts. Without an operation column, an update of a missing row
has the bytes of a changed key, so the load is refused if it inserts a row with a placeholder and also deletes, skips or repeats a key. The message offers a column `__op`, with which such a feed loads unattended.
The tester of this fix found that a new key which the load had first deleted did not count as inserted (`keyChangeFailsAlsoIfTheLoadHasDeletedTheNewKey`).
Pairing the two events by adjacent lines or by equal cells was rejected: they can be in different files, and a trigger can change other cells.

Two kinds of feed still got only the notice. In one without an operation column whose files differ, the shards could not tell a placeholder from a column that the file lacks; the plan now lists each file's missing columns.
The other has an empty placeholder. Refusing each of its inserts with an empty cell was the simple rule, but it stops the feeds in which empty means "keep", whose inserts nearly all have one. So the shards return hashes of the cells of
deleted rows and of such inserts, and `KeyChangeCheck` refuses a pair that agrees in all other cells. Allowing one different cell was considered: two rows that share only a country and a status would then pair.

**Still open.** Under an empty placeholder, a key change that also changes another cell has the bytes of a deletion and an unrelated insert (`changedKeyFailsWithAnEmptyPlaceholderAlsoIfAnotherCellHasChanged` is an expected failure).

**Cost.** Only rows with a placeholder are checked. A change feed that marks the missing cells of inserts with its placeholder must leave them empty.

**Test.** `AmbiguousEventTest.changedKeyWithAPlaceholderFailsTheLoadAlthoughItMayRejectRows`, `changedKeyFailsWithAnyPlaceholderAndWithoutAnOperation`, `changedKeyFailsWithAnEmptyPlaceholder`, `AmbiguousFileTest.keyChangeFailsWithoutAnOperationIfTheFilesHaveDifferentColumns` and `insertedRowWithAnUnchangedCellIsReported`.
