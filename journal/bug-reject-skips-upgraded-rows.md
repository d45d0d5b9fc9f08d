# After an upgrade, `reject` skipped cells in rows that the earlier release had compacted

**Found by** the tester of the review fixes, as a lead. Twin tables had the same history, and the earlier release compacted one of them.
After the upgrade, a reject of an old pass gave different results in 7 of 600 rows.

**Cause.** Up to storage format 4, a cell's history has only a change position. The lead has two cases.

1. A repeated load, or a write that ended the cell's exception, advanced that position without giving a determinant a new value.
   `reject` skipped its dependent, which the earlier release had restored or marked.
2. A feed had repeated the old value, and a later pass the rewrite. Without `rewrite_position`, a reject of the first pass skips the cell.
   The earlier release skipped it too.

**Fix of case 1.** If the rejected pass rewrote the determinant, it has one of that rewrite's values, and its history shows no new value
from a client or a load, the position is disregarded. The log has no values for a determinant that the pass did not rewrite, so there
the position still decides, and the cell is counted as skipped.

**Case 2 stays.** The history does not say whether the last write came before the second rewrite, or confirmed it. Equal write and change
positions looked like a proof, but a confirming write has them too if it ended an exception or superseded a rewrite. Restoring would then
revert an acknowledged write. The cell is counted as skipped, and a reject of the later pass restores it.

**Test.** `LegacyHistoryRejectTest`. Its cases for the first cause failed without the fix.
`repeatedRewriteIsRestoredThroughTheFirstPass` shows case 2 as an expected failure, with the complete history as its control.
`ExpectedFailure` is in the module `workload` for that test, because `storage` cannot depend on `testkit`.
