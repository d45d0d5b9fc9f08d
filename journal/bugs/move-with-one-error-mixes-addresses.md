# A move with one further error kept its street and lost its zip

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). The second case was a regression of those fixes, and in no release.

**Symptom.** Three rows moved to the next zip, and one had a typo in the street. Under `prefer latest`, one row moved and had a wrong state. Both left an address that no row had.

**Cause.** Two new values counted as one write only if the same row had the least hash of both. One contradicting dependent refuted a newest key, although the city confirmed it.

**Fix.** Values that several rows got from one load are one write. A dependent that agrees with the new group, and was written with the key or says more than the contradicting one, confirms the key. The contradicting cell then loses instead.

**Test.** `WrongRepairTest.moveWithATypoInOneRowKeepsItsZip` and `SelectedValueTest.cityConfirmsANewZipBesideAWrongState`.
