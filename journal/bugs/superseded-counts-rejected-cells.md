# rewrites_superseded counted rejected cells

The tester of the review workflow found that writes to cells that had been rejected from a dry run counted as superseded
rewrites when it was applied.

## Cause

`RewriteLog.getSupersededCount` included the entries that only set an exception mark.

## Fix

It counts the log lines among them, which reads each superseded entry once.

## Test

`SupersededCountTest`.
