# A move whose row lacked the email got the old address's unit

**Found by** the tester of the [fix for a missing surname](newest-gap-erases-surname.md). It was a regression of that fix, and in no release.

**Symptom.** Under `prefer latest`, the newest row had a new street, no unit and no email. The customer got the new street with the old unit, at a confidence of 1.

**Cause.** A row with a rejected cell wins with none of its missing values. The missing email now was such a cell, so the missing unit lost too.

**Fix.** Only a rejected value that is not itself missing has that effect.

**Test.** `SelectedValueTest.moveDropsItsUnitAlthoughItsRowLacksTheEmail`.
