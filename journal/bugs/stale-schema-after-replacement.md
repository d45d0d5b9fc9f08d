# The first statement after a table was created again failed

**Found by.** The tester of the SQL server and the Java client. It was a lead, and repeated at once.

**Symptom.** A valid `INSERT` failed once with 42601, and a `SELECT *` with a parameter with 26000.

**Cause.** A connection caches each table's schema, and reopened the table only after "undefined table" and
"undefined column". A Describe message answered from the cache, and the Execute after it found other columns.

**Fix.** A statement is repeated after every error that a stale schema can cause. A portal's description waits
for its execution if that is the next message. Asking the controller at each Describe was rejected, because it
would put the controller on the path of every row request. A statement that a driver has prepared and
described earlier still gets 26000 if its columns have changed.

**Test.** `ReplacedTableProcessTest.firstStatementUsesTheSchemaOfTheReplacement` and
`firstQueryIsDescribedWithTheSchemaOfTheReplacement`.
