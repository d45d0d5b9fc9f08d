# An edited move to a similar, rare zip left an address that no row had

**Found by** an independent tester's planted cases, in 9 of 10. 0.3.0 has it too.

**Symptom.** Under `customer -> street, zip`, an edit changed the street, and one digit of the zip. No other row had the new zip. The street spread, and the zip was reverted.

**Cause.** A similar key followed the street only if other rows had it, because a new email beside a mistyped zip has the same rules.

**Fix.** It also follows a more specific value that entities often share. Streets are shared, and emails are not.

**Cost.** A zip that is mistyped beside a new street spreads, at a confidence of 0.67.

**Test.** `WrongRepairTest.editedMoveToASimilarZipThatNoRowHasKeepsIt`.
