# A pass under `is null` aborted although a repair exists (partly open)

**Found by** the developer who made every pass terminate.

**Symptom.** Two rows violate `zip -> city where state is null`, `zip` is protected, and their cities are protected or come
from a reference table. A state in the rows repairs the table. The pass aborted with "all its columns are protected" or
"the pass found no repair", even if `zip -> state` supplied the state, also in 06095eaa.

**Cause.** `ProtectedConflicts.checkRepairExists` ran before any vote and assumed that only a NULL takes a row out of a rule.
The fallback could restore a row's own value, but not use that of its group.

**Fix.** The early check skips a rule whose `is null` column another rule determines, so the votes can fill it. That alone failed
where NULL has the majority and wins the vote. A fallback that would abort therefore takes the value that the pass has cleared in
that group, if there was only one (`FillValues`). A pass that committed before takes no further round. On 4,000 random tables with
`is null`, references and protected columns, each pass committed or aborted with one of the documented messages.

**Open.** If no rule supplies a value, the pass still aborts and changes nothing. Any value would satisfy the rules, but it would be
invented: under `where deleted_at is null`, a date copied from another row marks a live row as deleted. It also aborts if NULL has
won against several values.

**Test.** `RepairDecisionTest.filledCellResolvesAConflictOfProtectedColumns` and
`TerminationTest.valueOfAnotherRuleTakesProtectedRowsOutOfAnIsNullRule` fail without the fix.
`RepairDecisionTest.filledCellResolvesAConflictOfReferenceValues` is an expected failure for the open part.
