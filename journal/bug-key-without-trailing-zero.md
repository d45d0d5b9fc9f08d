# A key without its trailing zero becomes another row (open)

**Found by** the tester of files and loads.

**Symptom.** Beside stored keys such as `100.1`, a CSV file that wrote `101.10` as `101.1` grew 899 rows to 1,259.

**Cause.** The table has both notations, so `101.1` is also a valid new key: line 1 of order 101.

**Fix.** None, because a refusal would also apply to valid feeds of line numbers.

**Test.** `FeedProcessTest.storedKeyWithoutItsTrailingZeroIsNotDuplicated`, an expected failure.
