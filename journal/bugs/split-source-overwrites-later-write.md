# A write that read a split of its own table overwrote a later write

**Found by** the tester of the core, from reading, and then reproduced.

**Symptom.** A row had 0 at `split_table`, and another client then wrote 100. `INSERT INTO t SELECT id, n::int + 1 FROM t WHERE fdrepair.in_split(...) ON CONFLICT (id) DO UPDATE ...` stored 1.
A subquery of `UPDATE` or `DELETE` did the same.

**Cause.** The values came from the split, but the cells of the write's condition from the current rows.

**Fix.** Those forms are refused by name. The split cannot supply the conditions, because the written keys can lie in other shards. With `in_split` in the write's own `WHERE`, both come from the split, as before.

**Cost.** A parallel backfill by such an upsert must become an `UPDATE`.

**Test.** `StatementOutcomeProcessTest.splitOfItsOwnTableCannotOverwriteALaterWrite`.
