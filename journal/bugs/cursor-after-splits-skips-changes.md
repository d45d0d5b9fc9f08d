# A cursor that was fetched after `split_table` skipped changes for good

**Found by** independent tests of 0.3.0.

**Symptom.** A load between `split_table` and `change_cursor` was in neither the splits nor any later `fdrepair.changes`.

**Cause.** `change_cursor` refused only a version that `pin_version` had fixed, but the splits fix one too.

**Fix.** `split_table` fetches a cursor first, and `change_cursor` returns that for the rest of the transaction. An earlier cursor is always safe, so nothing has to be refused.

**Cost.** One more round of requests to all shards in `split_table`.

**Test.** `StatementOutcomeProcessTest.cursorAfterSplitsPrecedesTheChangesThatTheyLack`.
