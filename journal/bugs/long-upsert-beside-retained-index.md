# A pass after an upsert of long values ends a node that has a retained index

**Found by** the developers, while they repeated the fix for long values on a larger table.

**Symptom.** One node of 128 MiB with four cores had 1.2 million rows in groups of three, and 50 groups had values of 300 kB. 25 s after a first pass,
an upsert changed one row in each of 2,000 groups, including the long ones. The next pass ended the node with `OutOfMemoryError`. This was run once.

**Cause.** The heap dump has a counter's outgoing message of 29 MB inside `CountPlanner.createCounters`. The counter probably
queues all changes since the retained index for one round, through `GroupingCounter.addSnapshotChange`.

**Partial fix.** `ChangeCodec` spills the changes beyond eight times a round's usual size, and sends them in further rounds
(`LargeCountTest.longChangesSinceARetainedIndexTakeSeveralRounds`). The same steps then left the node running in two of two runs. The pass now gets past the count,
but aborts during its inference with 97 MiB in use. That was not traced.

**Rest of the fix.** Spillable arrays now [leave more of a small heap](../design/memory-budget.md#small-heaps-and-dense-nodes). Three dry runs of a table of this
shape then used the index, with at most 63 MiB live. The earlier build was not run on that table.
