# One row with 99998 let 99999 win ties again

**Found by** the tester of [the fix for ties](default-key-wins-a-tie.md).

**Symptom.** Beside the code 99998, the default 99999 replaced 12 real SKUs and 22 prices.

**Cause.** One adjacent number made it a member of a sequence.

**Fix.** In a tie it needs ids on both sides, or ten on one. A default inside the range of dense real ids is judged like any id.

**Test.** `DefaultKeyTieTest.defaultKeyBesideASecondCodeAndHistoriesLosesItsTies`.
