# After an upgrade, `reject` skipped cells in rows that the earlier release had compacted

**Status.** Since `d34e9346`, `reject` refuses the cases that this entry calls open.

**Found by** the tester of the review fixes, as a lead. Twin tables had the same history, and the earlier release compacted one of them.
After the upgrade, a reject of an old pass gave different results in 7 of 600 rows.

**Cause.** Up to storage format 4, a cell's history has only a change position. The lead has two cases.

1. A repeated load, or a write that ended the cell's exception, advanced that position without giving a determinant a new value.
   `reject` skipped its dependent, which the earlier release had restored or marked.
2. A feed had repeated the old value, and a later pass the rewrite. Without `rewrite_position`, a reject of the first pass skips the cell.
   The earlier release skipped it too.

**Fix of case 1.** If the rejected pass rewrote the determinant, it has one of that rewrite's values, and its history shows no new value
from a client or a load, the position is disregarded.

For a determinant that another pass corrected, `LegacyCellLog` shows that this correction was the last entry before the rejected pass, and
that no entry precedes the repeated load. The determinant then had its current value at the rejected pass.

**Fix of case 2.** The history does not say whether the last write came before the second rewrite, or confirmed it. Equal write and change
positions looked like a proof, but a confirming write has them too if it ended an exception or superseded a rewrite. The first log entry
after the last write has the written value as its old value, whether or not it was committed, so it decides.

**Open, because the fact is not stored.** If feeds have repeated another pass's correction twice, the history has evicted the determinant's
value at the rejected pass. A load of another value just before that pass leaves the same history and the same logs, and there the cell must
be skipped. So both are skipped and counted. A replaced value of over 512 bytes evicts it after one feed.

**Test.** `LegacyHistoryRejectTest`. `determinantThatFeedsHaveReplacedIsAChange` and the expected failure
`twiceRepeatedCorrectionOfAnotherPassIsNoChange` are the two indistinguishable sequences.
