# A composite key's usual `N/A` was erased instead of a wrong dependent

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It was a regression of those fixes, and in no release.

**Symptom.** Under `street, unit, zip -> rating`, one of five rows of a house without a unit had a typo in its rating. The pass cleared its unit and kept the typo.

**Cause.** Any marker made a composite key absent, unless its column had at most 16 values.

**Fix.** In a column of at most 128 repeated values, which identify nobody, a marker is a real part of a composite key. It is then no reason to erase that key either.

**Test.** `WrongRepairTest.usualMarkerInACompositeKeyKeepsItsRows`.
