# A pass under `is null` aborted although a repair exists (partly open)

**Found by** the developer who made every pass terminate.

**Symptom.** Two rows violate `zip -> city where state is null`, `zip` is protected, and their cities are protected or come
from a reference table. A state in the rows repairs the table. The pass aborted with "all its columns are protected" or
"the pass found no repair", even if `zip -> state` supplied the state, also in 06095eaa.

**Cause.** `ProtectedConflicts.checkRepairExists` ran before any vote and assumed that only a NULL takes a row out of a rule.
The fallback could restore a row's own value, but not use that of its group.

**Fix.** The early check skips a rule whose `is null` column another rule determines, so the votes can fill it. Taking a value
that lost the vote [destroyed correct cells](bug-is-null-fill-deletes-live-row.md) and was undone.

**Open.** If no rule supplies a value, the pass still aborts and changes nothing. Any value would satisfy the rules, but it would be
invented: under `where deleted_at is null`, a date copied from another row marks a live row as deleted. It also aborts if NULL has
won the vote.

**Test.** `RepairDecisionTest.filledCellResolvesAConflictOfProtectedColumns` and
`TerminationTest.valueOfAnotherRuleTakesProtectedRowsOutOfAnIsNullRule` fail without the fix.
`RepairDecisionTest.filledCellResolvesAConflictOfReferenceValues` is an expected failure for the open part.
