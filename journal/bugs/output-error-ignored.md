# Commands exited with 0 when their output was lost

**Found by.** The tester of the operator's tools.

**Symptom.** `rules show T > FILE` on a full volume reported success and left an empty backup.

**Cause.** `PrintWriter` only records an error, and nothing asked for it.

**Fix.** `Main.runCommand` checks the writer after every command, and exits with 3. The message says that the
command itself has completed, because a load or a pass stays committed.

**Test.** `MainTest.failsIfStandardOutputCannotBeWritten`.
