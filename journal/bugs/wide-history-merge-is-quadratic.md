# A scan after overwrites of very wide rows exceeded its timeout

**Found by** the developers, with the workload of [wide overwrites](wide-overwrites-exhaust-heap.md).

**Symptom.** Clients overwrote 4,000 rows of 3,500 columns for 200 s, and all nodes restarted. One `SELECT` then exceeded 60 s. In a
repetition on a loaded machine, the 20 queries succeeded, but took 82 s.

**Cause.** It was no hang. Thread dumps showed the scan waiting for a compaction's merge of the replayed writes, which was mostly in
`HistoryRecord.recordChange`. For each changed cell, that searched all cell histories of the row three times: to decode the cell, to store it,
and for exceptions to end. A row of 3,500 cells took over 20 million steps.

**Fix.** A history of more than 32 cells has a hash index, and each has the set of its cells with an exception. The order of the cells,
and thus the stored bytes, are the same. In one run, the 20 queries took 10 s, and 106 writes succeeded instead of 49.

**Test.** `WideHistoryTest`.
