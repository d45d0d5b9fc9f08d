# `prefer latest` overwrites the rows of a default key (open)

**Found by** the tester of passes. It is the remainder of [a larger case](bug-directive-overwrites-placeholder-group.md).

**Symptom.** Under `phone -> street` and `prefer latest time for street`, 200 of 4,200 rows have the phone `123-456-7890`,
each with its own street. The pass commits and gives all of them the newest street. This is a regression: with 30 and with
200 such rows, 06095eaa cleared the phones as a placeholder and overwrote no street.

**Cause.** Since [the fix for price histories](bug-prefer-latest-erases-key.md), a preferred value makes its key a real one.
A default phone and a product with a long history have the same counts, and the guard aborts only beyond 200 values.

**Fix.** None. A lower threshold would abort passes over ordinary histories. `ignore phone = '123-456-7890'` exempts the rows.

**Test.** `RepairDecisionTest.preferLatestDoesNotCopyAStreetToTheRowsOfADefaultPhone`, an expected failure.
