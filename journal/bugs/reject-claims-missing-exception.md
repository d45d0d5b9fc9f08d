# `reject` claimed an exception that it had not recorded

The tester of the review workflow rejected a decision from the previous night's report, after the feed and the pass had
run again. The command skipped the cell, and printed that passes now leave it.

## Cause

Any write after the pass's marker made `reject` skip a cell, and `PassText` printed the sentence unconditionally.

## Fix

`reject` restores a cell whose last written value is the rejected rewrite's old value, if passes have replaced it by the
same new value. That restores what the last writer wrote, so no write is lost. If any cell is skipped or superseded, the
message says that it has no exception.

## Test

`ReviewTest.rejectRestoresACellWhoseFeedAndRewriteWereRepeated`, and `rejectSkipsARowWhoseDeterminantHasChanged` for the
message.
