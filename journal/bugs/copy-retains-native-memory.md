# An idle SQL connection retained its largest CopyData message

**Found by** the tester of the SQL server's connections.

**Symptom.** 100 connections each ran one `COPY FROM STDIN` with a message of 3.6 MB. The anonymous memory of a node of 128 MiB grew by about 390 MiB.

**Cause.** `Spool` passed the whole message to its file channel. The JDK copies a heap buffer into a direct one, which it caches per
platform thread, and each connection has such a thread.

**Fix.** `Spool` writes at most 64 KiB at a time, which costs one system call per slice.

**Test.** `SpoolTest.largeChunkIsWrittenInSmallSlices`.
