# A pass under `is null` aborts although a repair exists (open)

**Found by** the developer who made every pass terminate.

**Symptom.** Two rows violate `zip -> city where state is null`, `zip` is protected, and their cities are protected or come
from a reference table. A state in both rows repairs the table. The pass aborts with "all its columns are protected" or
"the pass found no repair", and changes nothing. The first message appears even if `zip -> state` would supply the state,
also in 06095eaa.

**Cause.** `ProtectedConflicts.checkRepairExists` runs before any vote and assumes that a NULL never adds a violation.
The fallback never invents a value to take a row out of a rule's scope.

**Fix.** None attempted. A client can write the state of the rows that the message names.

**Test.** `RepairDecisionTest.filledCellResolvesAConflictOfProtectedColumns` and
`filledCellResolvesAConflictOfReferenceValues`, both expected failures.
