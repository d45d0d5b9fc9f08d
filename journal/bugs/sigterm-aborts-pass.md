# SIGTERM to one node aborted running passes

The tester of the core saw 2 of 38 rolling restarts abort a pass as not retryable, and scans fail with `ABORTED`.
SIGKILL caused neither.

## Cause

A node closed its scheduler before its transport. The interrupted tasks failed with the final code `ABORTED`, which
still reached the callers.

## Fix

The transport closes first, so every caller sees a closed connection, as after a crash.

## Test

`NodeLifecycleProcessTest.stoppingNodeFailsItsOpenRequestsWithARetryableError`.
