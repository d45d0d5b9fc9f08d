# A refused statement after `BEGIN` in one query leaves autocommit on (open)

The second tester of the SQL fixes sent `BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE` as one query. A later
`DELETE` survived `ROLLBACK`.

## Cause

`SqlParser.parseStatements` refuses the whole query before `BEGIN` runs.

## Fix

None yet. Untried: after a `BEGIN`, defer every error but a syntax error to that statement's execution.

## Test

`WireProtocolProcessTest.refusalAfterBeginInOneQueryFailsTheTransaction` is an expected failure. A first test through
pgjdbc passed without a fix.
