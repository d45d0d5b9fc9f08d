# A feed of new codes was refused, because they can be read as dates

**Found by** the tester of the date key check.

**Symptom.** `13-01-6200` was refused beside `01-13-6200`, `13/8/11` beside `8/13/11`, and `10-10-10` beside `40461`.

**Cause.** One possible match in a new date format refused a load, whatever else the column held.

**Fix.** The column summary counts the stored rows that are no dates from 1900 to 2099. Up to that many possible matches
are a notice. The rows need 8 distinct cells, so that a frequent placeholder such as `12/31/9999` does not disable the
check. A column whose codes are all valid dates is ambiguous, and the refusal names the date reading.

[A count per layout](padded-codes-refused-as-dates.md) later replaced this count.

**Test.** `KeySpellingTest.acceptsACodeThatCanBeReadAsAStoredDate`.
