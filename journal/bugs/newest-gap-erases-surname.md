# A missing surname won together with a new phone

**Found by** reading 100 rewrites of correct cells from an independent tester's generator, on a new seed. "Wrong" is model-labelled.

**Symptom.** Under `prefer latest`, the newest row had a new phone and the surname `N/A`. All rows of the customer lost the surname. In the same sample, a move's newest row had a stranger's zip beside the right city, and its household followed that zip.

**Cause.** A missing value wins with its record, so that a move can drop a unit. Nothing asked whether the column is optional. A changed city never refuted a zip, because a feed may rename a city.

**Fix.** A missing value wins only in a column in which at least 2% of the cells are missing. A second sample had an email that `N/A` replaced, so the column must also be no identifier. A changed dependent refutes a key if as many rows of the entity have just got another one.

**Tests.** `SelectedValueTest.missingSurnameDoesNotWinWithANewEmail`, `missingEmailDoesNotWinWithANewSurname` and `wrongZipInTheNewestRowOfAMoveLoses`.
