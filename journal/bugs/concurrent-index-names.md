# Two concurrent `CREATE INDEX` statements with one name both succeeded

**Found by** reading, during the fix of an index that a restore had duplicated.

**Symptom.** Two tables had an index of one name, which `DROP INDEX` then refused. The race needs no luck: a transaction checks the name at its statement, and creates the index at its commit.

**Cause.** SQL checked the name before the catalog's command. The catalog could not, because the Java client may use one name for several tables.

**Fix.** A request can require an unused name, and SQL's do. The loser gets 42P07, or succeeds without a change under `IF NOT EXISTS`.

**Cost.** It needs cluster version 9.

**Test.** `IndexNameProcessTest.onlyOneOfTwoConcurrentStatementsGetsAName`.
