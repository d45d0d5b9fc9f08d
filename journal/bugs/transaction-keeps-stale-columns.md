# A connection's transactions never saw an added column

**Found by** independent tests of 0.3.0.

**Symptom.** After `ADD COLUMN` on another connection, `BEGIN; UPDATE ...; INSERT INTO archive SELECT * ...; DELETE ...; COMMIT` stored NULL in the archive's new column, every time. `SELECT * ... WHERE 1 = 0` lacked the column too.

**Cause.** Only the reads of a query compared the cached table with the shard's column count. A transaction that began with a write by key, or with a query that read nothing, was bound to the stale table, and nothing evicted that.

**Fix.** Every statement confirms a cached table before the transaction is bound to it: by the reads of its write, by one extra read for a blind upsert, and otherwise at the controller. So a blind upsert also reopens a replaced table, where its commit used to fail.

The new history check then found that the repetition could fail too, with 42703, if another column arrived during it: the statement's second
reference to the table it had just opened counted as a use of the cache. It no longer does.

**Cost.** One read by key in a transaction whose first use of a table is a blind upsert.

**Test.** `StatementOutcomeProcessTest.transactionHasTheColumnsThatWereAddedBeforeIt`.
