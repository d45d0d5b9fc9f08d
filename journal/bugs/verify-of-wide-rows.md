# `verify` of wide rows ended nodes

`HeapLimitProcessTest -Dheap.shapes=WIDE_ROWS` ended a node of 128 MiB in one of two runs, while all kinds of request
ran at once. With that step repeated for two minutes, a node ended in both of two runs.

## Cause

Both heap dumps had 45 to 59 MB in the four encoders of `RecordSender`. Each holds about five copies of a row of 3 MB,
and none was reserved. There is one encoder per core, so with 16 cores `verify` alone ends a node, also at 06095eaa.

One dump also had 5 MB of responses in the timers of `RoutedCall`. A retry that starts at once did not cancel the timer
of its deadline.

## Fix

`Verifier` takes the number of encoders from the segments' bounds on their cell lengths, so that the rows in progress
have at most a twentieth of its budget. `TupleEncoder` reserves its buffers as they grow, so a row that does not fit on
one thread aborts the job. `verify` of long rows on a small heap uses fewer cores. A completed `RoutedCall` cancels its
timer.

## Test

`HeapLimitProcessTest.verificationOfWideRowsOnManyCoresSucceeds`, and `LeaderRouterTest.retryThatStartsAtOnceLeavesNoTimer`.
