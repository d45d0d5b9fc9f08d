# `--apply` erased an exception's changed columns

The tester of reviews rejected a decision of a dry run, changed another column of the row, applied the dry run and made that
column a determinant. The exception stayed in force, so `verify` missed two violations.

**Cause.** The dry run's patch has a fresh copy of the mark, which replaced the stored one.

**Fix.** `HistoryRecord.setException` keeps a mark with the same id that was updated after the patch's marker. Keeping every
such mark would stop a second `reject` from renewing an exception.

**Test.** `ReviewTest.applyKeepsTheColumnsThatChangedSinceAReject`, which failed without the fix.
