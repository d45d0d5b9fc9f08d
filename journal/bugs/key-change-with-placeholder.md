# A changed key lost its unchanged cell

**Found by** independent tests of 0.3.0.

**Symptom.** Debezium sent a key change as a delete and a create with `__debezium_unavailable_value`. The load deleted the only copy of the cell, and stored NULL.

**Cause.** An unchanged cell of an inserted row was NULL, and was not counted.

**Fix.** A row that its own operation calls an insert cannot keep a value, so such a placeholder fails the load. It is no bad row, because `--rejects` would still apply the deletion.
Copying the cell from the deleted key would be a guess: nothing in a flattened event names that key, and the two events can be in different files. Refusing every inserted row with a placeholder
would stop feeds that start without a snapshot, so a notice counts those.

**Cost.** Only rows with a placeholder are checked. A feed without an operation column gets the notice, not the refusal.

**Test.** `AmbiguousEventTest.changedKeyWithAPlaceholderFailsTheLoadAlthoughItMayRejectRows` and `insertedRowWithAnUnchangedCellIsReported`.
