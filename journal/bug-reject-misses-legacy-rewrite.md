# After an upgrade, `reject` misses a later rewrite of a determinant (open)

**Found by** the tester of the review fixes, with twin tables of which `06095eaa` compacted one.

**Symptom.** A pass rewrote a determinant and its dependent, and was undone. A later pass repeated both rewrites. After the upgrade, a load
repeated the old row, and the first pass was rejected. The dependent got an exception in the compacted table, and was skipped in its twin.

**Cause.** A later rewrite of a determinant is a change unless it is undone. Up to storage format 4, a merged history has no log position
for a pass's change, so `HistoryRecord.isChangedAfter` does not see it. Unmerged patches have their markers, and get the position when merged.

**Why it is open.** The position is not in the row. Counting every rewrite without a position as a change would also skip the dependents of
determinants that an earlier pass corrected, which is the common case. Deriving the order from the change's time, or from the logs of later
passes while they are retained, was not tried for lack of time. A client's change has a position, so no client's write is reverted.

**Test.** `LegacyHistoryRejectTest.laterRewriteOfTheDeterminantIsAChange`, an expected failure.
