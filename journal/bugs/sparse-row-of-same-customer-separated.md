# A customer's own row with a new phone and street and no email lost its id

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It was a regression of those fixes, and in no release.

**Symptom.** Under `customer_id -> email, phone, street`, the row was detached. With `protect customer_id`, the pass aborted.

**Cause.** The missing email counted as a third difference, so that an ordinary move sufficed.

**Fix.** Rows that share nothing need two identifiers and a further dependent that really differ.

**Test.** `WrongRepairTest.moveWithoutAnEmailKeepsItsId`.
