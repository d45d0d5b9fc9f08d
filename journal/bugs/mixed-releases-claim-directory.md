# A release that was extracted over 0.2.0 claimed the data directory, and then failed

**Found by** the tester of upgrades.

**Symptom.** The node raised the version in `identity` and exited with `NoSuchFieldError`. 0.2.0 then refused the directory too.

**Cause.** The jars of both releases stay in `lib`, and the file system decides their order. The [check of MicroRaft](claim-before-library-check.md)
passed, while the client's classes came from 0.2.0.

**Fix.** The launcher refuses a `lib` with two core jars. A check in Java might itself be shadowed by the earlier release's class.

**Test.** `LauncherProcessTest.jarsOfTwoReleasesAreRefused`.
