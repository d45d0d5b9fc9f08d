# A pass marked a live row as deleted

**Found by** the tester of the engine's fixes.

**Symptom.** Under `customer -> deleted_at` and `zip -> city where deleted_at is null`, with `zip` and `city` protected,
a pass cleared one wrong date, wrote it to a row with a conflicting city, and cleared that row's customer.

**Cause.** The fallback took a row out of an `is null` rule with a value that had lost the vote of its group.

**Fix.** That part of [the earlier fix](is-null-aborts-repairable-pass.md) is removed. The pass aborts and changes
nothing, as in 45a04ebf.

**Test.** `TerminationTest.valueThatLostTheVoteTakesNoRowOutOfAnIsNullRule`. Two cases of `valueOfAnotherRule...`
demanded the wrong result, and were replaced by two in which the value has the majority.
