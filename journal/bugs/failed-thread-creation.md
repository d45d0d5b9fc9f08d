# One failed thread creation stopped an executor for good

**Found by** the design review, on the real scheduler under a limit on threads.

**Cause.** `ExitOnOutOfMemoryError` ignores "unable to create native thread". The action was lost, so a serial executor waited for a
worker that never ran, and a timer's chain ended.

**Fix.** `ThreadScheduler` repeats the submission every 200 ms from its timer thread, which always exists. Halting the process was
rejected, because the Java client runs the same scheduler inside users' programs.

**Test.** `SchedulerTest.serialExecutorResumesAfterAFailedThreadCreation`.
