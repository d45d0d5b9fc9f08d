# An edit to `BrawickkeL` spread as a restored capital

**Found by** the tester of the repair fixes, as a lead. It was a regression of the fix for `O'Brien`, and in no release.

**Symptom.** A client's `BrawickkeL` overwrote three rows of `Brawickkel`.

**Cause.** Any further capital counted as a corrected spelling, except a second one at the start of a word.

**Fix.** A capital that ends a word in lower case is a typo too.

**Test.** `WrongRepairTest.capitalAtTheEndOfANameIsATypo`.
