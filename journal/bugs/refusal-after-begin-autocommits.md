# A refused statement after `BEGIN` in one query left autocommit on

The second tester of the SQL fixes sent `BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE` as one query. A later
`DELETE` survived `ROLLBACK`.

## Cause

A query is parsed whole before its first statement runs, so `BEGIN` never ran. Invalid UTF-8, the token limit and a lack of
memory had the same effect.

## Fix

A refused query still executes nothing. `TransactionScanner` checks whether it would have left a transaction open, and if so
the session enters a failed transaction. After a refused `BEGIN; ...; COMMIT` the client expects autocommit, and keeps it.

PostgreSQL stays in autocommit after a syntax error. That case is included here, because this parser also gives 42601 for some
statements that PostgreSQL accepts.

Deferring the error to the statement's execution was rejected. It misses the errors that precede parsing, and
`BEGIN; INSERT ...; COMMIT; LOCK t` would execute in part.

Without memory for the message, only its first 4,096 bytes are scanned. The scan also ends at an invalid token.
Accepted queries cost nothing more.

## Test

`WireProtocolProcessTest.refusalAfterBeginInOneQueryFailsTheTransaction`, `tooManyTokensAfterBeginFailTheTransaction` and
`MessageDecoderTest`. A first test through pgjdbc passed without a fix.
`MessageDecoderTest` fails if a refused message loses its prefix.
