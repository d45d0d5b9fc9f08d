# `prefer latest` cleared the id 11111 if nearly no other key had a history

**Found by** its developer during [the fix for accepted ids](accepted-id-is-cleared.md), which needs two accepted rows.

**Symptom.** The SKUs 11111 and 11112 have 12 prices each, and 60 others have one row. The first pass commits and sets the
SKU to NULL in all rows of 11111.

**Cause.** The key resembles a default, and its group has the counts of one. `DefaultKeyDetector` has no other evidence.

**Fix.** A key that [lies among other ids](default-key-replaces-real-keys.md) is ambiguous, so the pass aborts and names it.

**Test.** `RepairDecisionTest.idThatResemblesADefaultKeepsOneOfTwoHistories`.
