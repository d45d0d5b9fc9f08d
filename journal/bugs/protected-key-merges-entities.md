# Two entities that shared a protected key were merged

**Found by** the author of the [repair fixes](../design/invariants-as-conditions.md). "Wrong" is model-labelled.

**Table.** `customer -> first, last, birth, email, phone, street, zip`, `phone -> street, zip`, `zip -> city` and `protect customer`, over 400 consistent households. Luis, born 1942-08-14, has 3 rows.
One row of John, born 1961-09-15, has the same id and another surname, email, phone and address. The pass gives it Luis's birth date. Without `protect`, the row keeps its own.

**Promise.** [semantics.md](../../docs/users/semantics.md), "Two entities stay two", which holds "whatever the size of the group, the table's errors and the directives".

**Cause.** The engine separates entities by changing or erasing the key. A protected key permits neither, so the pass rewrote the dependents.

**Fix.** No repair keeps both entities, so `SharedKeyLimit` aborts the pass and names a row. Such a decision has the confidence 0: a dry run lists it first, and `~>` withholds it. Erasing the minority's dependents was no option, because NULL beside a value is a violation too.

**Cost.** One mistyped id in a protected column stops the passes until it is corrected, or a pass runs with `--max-rewrite-share 1`. A table with a protected key of several dependents takes one more round per pass.

**Test.** `WrongRepairTest.entitiesThatShareAProtectedKeyAbortThePass` and `entitiesThatShareAProtectedKeyStayTwoUnderAnApproximateRule`. The first replaces an expected failure that demanded a committed pass with both entities, which no table satisfies.
