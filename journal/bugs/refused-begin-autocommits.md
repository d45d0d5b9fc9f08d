# The statements after a refused BEGIN committed one by one

**Found by.** The second tester of the SQL server and the Java client. It was a lead, and repeated at once.

**Symptom.** psql continues after an error, so a script that began with `BEGIN ISOLATION LEVEL SERIALIZABLE`
ran without a transaction.

**Cause.** The parser refused the statement, so no transaction began.

**Fix.** A `BEGIN` with refused modes begins the transaction and then fails it.

**Test.** `TransactionsProcessTest.refusedBeginFailsTheStatementsAfterIt`, which replaces the case of
`SqlParserTest` that expected the error from the parser.
