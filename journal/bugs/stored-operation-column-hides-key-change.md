# A changed key lost its value if the table stored `__op`

**Found by** a test of the refusal of a key change with a placeholder.

**Symptom.** With Debezium's `__op` and `__deleted`, and a table that had `__op`, a changed key's insert stored NULL for the placeholder, and its deletion removed the only copy.

**Cause.** `RowMapper` took `op` and `__op` for the operation only if the load ignored them.

**Fix.** `__op` always is the operation. A stored `op` can be the table's own data, so it still is not.

**Cost.** None.

**Test.** `AmbiguousEventTest.changedKeyWithAPlaceholderFailsAlsoIfTheTableStoresTheOperation`.
