# One row's wrong street reverted a new phone in four rows

**Found by** reading 100 rewrites of correct cells from an independent tester's generator, on a new seed. It was a regression of the conditions of directives, and in no release.

**Symptom.** Under `prefer latest`, a feed gave four of a customer's five rows a new phone. One of them had a stranger's street. All rows got the old phone again, at a confidence of 0.

**Cause.** That row contradicted the new phone's group, so its phone counted as a wrong key, and cast the lowest possible vote. Only a sample of a majority votes, and in this group the sample was that row.

**Fix.** A key is not foreign if further rows of the row's entity have it without the contradicting cell.

**Test.** `SelectedValueTest.wrongStreetInOneRowRevertsNoNewPhone`.
