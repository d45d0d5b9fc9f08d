# A street's typo beside a new phone overwrote the correct rows

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It is older than those fixes.

**Symptom.** Under `prefer latest`, one of a customer's four rows got a new phone and `6081 Maplee Dr`. The other three took both, at a confidence of 1.

**Cause.** The new phone's group had one row and no violation. The other rows took its street as a consequence of their new key, without a vote.

**Fix.** A row that enters a group waits for a vote if one row's newest value there resembles its own. Moved rows count as holders of the original.

**Test.** `SelectedValueTest.typoBesideANewPhoneLoses`.
