# A space in the name of a key column disabled the key checks

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** A feed with the header `"id "` and keys like `1.0` duplicated the rows.

**Cause.** The load matched names without their spaces, but the checks did not.

**Fix.** `ColumnMatcher` has that fallback, for all of its users.

**Test.** `FeedProcessTest.checksTheKeysOfAColumnWhoseNameHasSpaces`.
