# With many tables, a load id was forgotten after four loads

**Found by** independent tests of 0.3.0.

**Symptom.** Beside 199 empty tables, a table kept four loads. A retry of the first of eight overwrote the newer values, and its undo failed, although all histories together had 20 KiB.

**Cause.** The 2 MiB were divided by the number of tables, and a full history lost whole records.

**Fix.** `LoadHistoryLimits` shrinks only the largest histories, and only once all together are full. They lose file names before records, and the loads of over 8 days before the others.
An evicted record leaves a hash of its id, so the ids of the latest 1,000 loads always hold.

**Cost.** Up to 10 KB per table in the catalog, beyond the 2 MiB. The retry of an evicted load prints zero counts.

**Test.** `LoadHistoryLimitsTest`.
