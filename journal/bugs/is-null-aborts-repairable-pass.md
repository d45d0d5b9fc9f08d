# A pass under `is null` aborted although a repair exists

**Found by** the developer who made every pass terminate.

**Symptom.** Two rows violate `zip -> city where state is null`, `zip` is protected, and their cities are protected or come
from a reference table. A state in the rows repairs the table. The pass aborted with "all its columns are protected" or
"the pass found no repair", even if `zip -> state` supplied the state, also in 06095eaa.

**Cause.** `ProtectedConflicts.checkRepairExists` ran before any vote and assumed that only a NULL takes a row out of a rule.
The fallback could restore a row's own value, but not use that of its group.

**Fix.** The early check skips a rule whose `is null` column another rule determines, so the votes can fill it. Taking a value
that lost the vote [destroyed correct cells](is-null-fill-deletes-live-row.md) and was undone.

## Why the pass aborts if no rule supplies a value

The determinant and both dependents are fixed, and a pass deletes no row. Every repair therefore gives one of the two rows a
value in the `is null` column. That value has four possible sources:

| Source | Verdict |
|---|---|
| The row's own value, which the pass has cleared | Restored, unless it [would overturn a vote](is-null-spreads-deletion-date.md) |
| The winner of the row's group, or its reference value | Written |
| A value that lost to NULL in the row's group | The row would violate that group's rule. Either the row loses a correct determinant, or all NULLs of the group are overwritten |
| An unrelated row's value, or a constant | Nothing relates it to the row. Under `deleted_at is null` it deletes a live row |

No guarantee demands the last two. A committed pass must satisfy every rule, and an aborted one must change nothing. Committing the
other rewrites alone would be a partial repair. The abort is the only result that keeps both guarantees and writes no unfounded value.

The messages were still wrong. "All its columns are protected" was false for the `is null` column, and neither message gave a remedy.
The first excepts that column, and both end with "correct or delete a conflicting row, or set its column ...".

As a check, 6,000 random seeds gave tables of 2 to 5 rows, 5 columns, 2 of them protected, and up to 4 rules, half with `is null`. For each of
the 472 aborts, an exhaustive search kept or cleared every rewritable cell, and found no repair. That sample had no reference tables and is no
proof, so the message says "found no repair", and not "no repair exists".

## Tests

`RepairDecisionTest.filledCellResolvesAConflictOfProtectedColumns` and
`TerminationTest.valueOfAnotherRuleTakesProtectedRowsOutOfAnIsNullRule` fail without the fix. `TerminationTest` checks the abort and
its messages in `referenceValuesConflictUnderIsNullUntilTheUserSetsTheColumn`, `passInventsNoValueToTakeRowsOutOfAnIsNullRule` and
`valueThatLostTheVoteTakesNoRowOutOfAnIsNullRule`.
