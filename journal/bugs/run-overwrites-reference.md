# `run` overwrote its reference file

**Found by** the tester of the file connectors.

**Symptom.** `--output`, `--log` or `--report` could name a `--reference` file.

**Cause.** `RunCommand` compared its outputs only with the input and the rules.

**Fix.** It also compares them with each reference path and with the files in a reference directory.

**Test.** `FeedProcessTest.runRefusesConflictingPathsBeforeItsWork`.
