# A feed's correction was reverted to the stored typo

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It was a regression of those fixes, and in no release.

**Symptom.** Under `prefer latest` or `trust`, one row changed `Kowalsk` to `Kowalski`, or `gmail.con` to `gmail.com`. The pass restored the typo.

**Cause.** Only a trigram that the sample lacked showed which value was the typo, and ten customers had `.con`. The email, which spelled out the surname, was not consulted.

**Fix.** A value is a correction if another dependent spells it out, or if it restores trigrams that at least 5% of the cells have, and eight times as many as the other's. A correction without any such sign still loses, and reaches the review.

**Test.** `SelectedValueTest.correctionOfAnAcceptedTypoWins`.
