# A new apartment in seven of eight rows was reverted

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It is older than those fixes.

**Symptom.** One load changed `3460 Main Rd Apt 26` to `Apt 14` in seven rows. The eighth won, at a confidence of 0.92.

**Cause.** One source's new value is a change only if it is unlike the old one, and any similarity counted.

**Fix.** In free text, another number or an added part is no sign of an error.

**Test.** `WrongRepairTest.newUnitInMostRowsIsAChange`.
