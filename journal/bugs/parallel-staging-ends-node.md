# With one node down, staging long values ended a second node

**Found by** the tester of the memory fixes.

**Symptom.** On two remaining nodes of 128 MiB, a `merge` of one group with up to 100 values of 1 MiB ended a node in 4 of 19 runs.
The other passes aborted. Such a pass reaches the staging only since [its tally fits](merge-of-long-values-aborts.md).

**Cause.** A worker encoded the patches of all its shards at once, and a remaining node leads more shards. Each encoder holds several
unreserved copies of a rewrite, and each file writer several of a segment.

**Fix.** `PatchStager` runs one encoder per 120 MiB of heap. It writes a file before it starts the next one if the file's segments are too large
to be copied for all shards at once. Reserving the copies had aborted passes that fit.

**Cost.** Not timed. A node with under 120 MiB of heap per core encodes its patches on fewer cores.

**Test.** `HeapLimitProcessTest.mergeOfValuesOfTheMaximumLengthCommitsWithOneNodeDown`.
