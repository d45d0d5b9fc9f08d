# A key without its trailing zero became another row

**Found by** the tester of files and loads.

**Symptom.** Beside stored keys such as `100.1`, a CSV file that wrote `101.10` as `101.1` grew 899 rows to 1,259.

**Cause.** The table has both notations, so the check took the fractions for line numbers, and `101.1` for a new line.

**Fix.** The [exact check](unsampled-key-notation.md) finds each such pair. A counter only grows, so it accepts
`.10` after `.1`, up to the successor of the column's greatest counter that ends with 9, but not `.1` after `.10`.
Decimals that look exactly like line numbers cannot be told from them, so an accepted pair gets a notice.

**Test.** `FeedProcessTest.storedKeyWithoutItsTrailingZeroIsNotDuplicated`, `KeySpellingTest`.
