# An ignored value won against another ignored one

**Found by** an independent check of the promises of 0.3.0.

**Symptom.** In a group with only two `ignore`d values, one replaced the other, although the manual says that such a value never wins.

**Cause.** Both policies fell back to the heaviest value.

**Fix.** Both give such a group NULL.

**Cost.** None.

**Test.** `ValueFormInvariantTest.ignoredValueDoesNotWinAgainstAnother`.
