# One class id covered two columns

The tester of incremental passes found that a cleared placeholder key and a vote for NULL in the same group had one
`class_id`.

## Cause

Both ids were the hash of the rule, the key and NULL.

## Fix

A placeholder's class id includes its column.

## Test

`RewriteLogEntryTest.placeholderAndVoteForNullHaveDifferentClassIds`.
