# Read columns of wide segments stay on the heap (open)

**Found by** the developers, in the heap dumps of [wide overwrites](bug-wide-overwrites-exhaust-heap.md).

**Symptom.** With 1,600 overwritten rows of 3,500 columns, nodes of 128 MiB had 18 and 26 MiB in the sections that running tasks had read.
No reservation covers that memory, and it grows with the table, so it can be expected to end a node. That was not reproduced: with up to
4,000 such rows no node ended. A read after their restart exceeded its 60 s, on a heavily loaded machine, for an unknown reason.

**Cause.** `FramedFile` keeps a `Section` for each column that has been read, until the file is unmapped, and a `ReadScope` keeps a record
of each. Together they take about 250 bytes. On a small heap a wide segment has few rows, so such a table has many segments.

**Not attempted.** A section has the reads that are still to be verified, so dropping it could hide damage. Weak references would only
reduce the constant. A fix has to track adjacent small sections as one.

**Test.** `SectionRetentionTest.fileOfAWideSegmentReleasesSectionsAfterARead` is an expected failure. It shows the retention, not a node's end.
