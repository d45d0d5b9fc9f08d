# The delete flag 1.0 overwrote a row with NULLs

**Found by** independent tests of 0.3.0.

**Symptom.** pandas writes a flag column with missing values as floats. Under `--delete-if deleted=1`, such a deletion was an update.

**Cause.** The check for near matches knew only spaces and letter case.

**Fix.** `FlagSpellings` also compares numbers by value, and the words for a boolean. Such a row is a bad row, whose message names the `--delete-if` to add. Two single letters, such as `T` and `Y`, stay different.
The first version exempted all single characters, and a test of it found that PostgreSQL's `t` under `--delete-if deleted=1` still overwrote the row.

**Cost.** Each split folds the first 16 different flags once, and any further one per row.

**Test.** `AmbiguousEventTest.otherSpellingOfTheDeleteFlagIsABadRow`.
