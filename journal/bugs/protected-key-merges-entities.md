# Two entities that share a protected key are merged (open)

**Found by** the author of the [repair fixes](../design/invariants-as-conditions.md). "Wrong" is model-labelled.

**Table.** `customer -> first, last, birth, email, phone, street, zip`, `phone -> street, zip`, `zip -> city` and `protect customer`, over 400 consistent households. Luis, born 1942-08-14, has 3 rows.
One row of John, born 1961-09-15, has the same id and another surname, email, phone and address. The pass gives it Luis's birth date. Without `protect`, the row keeps its own.

**Promise.** [semantics.md](../../docs/users/semantics.md), "Two entities stay two", which holds "whatever the size of the group, the table's errors and the directives".

**Suspected cause.** The engine separates entities by changing or erasing the key. A protected key permits neither, and the pass must satisfy the rule, so it rewrites the dependents.

**Remedy, not yet tried.** Abort the pass and name the two rows, as when no repair exists, so that the user corrects the id. The test must then expect that abort. Erasing the minority's dependents would also satisfy the rule, but loses them. One mistyped id would stop every pass, so the choice needs a design.

**Test.** `WrongRepairTest.entitiesThatShareAProtectedKeyStayTwo` is an expected failure.
