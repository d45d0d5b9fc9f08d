# `merge` aborted on many groups of long values

**Found by** the tester of the memory fixes.

**Symptom.** On one node of 128 MiB, policy `merge` exceeded the memory budget with 100 violating groups whose values or keys had 300 kB.
06095eaa aborted too. The default policy, which aborted there on the long values, already committed.

**Cause.** `ReservingCounter` reserved three copies of a row's longest cell for every violating group. Nothing held those copies:
keys and summaries spill, and `ColumnMerger` reserves the values of one hash range at a time.

**Fix.** It reserves only the objects. 100 groups of 900 kB and 600 of 200 kB commit.
With that alone, 400 keys of 500 kB took minutes, because `ClassLabeler` read every key for each hash range. It now computes each cell's range once.

**Cost.** Four bytes per row of a merged column.

**Test.** `LongValueMemoryTest.mergeRepairsManyGroupsOfLongValues`.
