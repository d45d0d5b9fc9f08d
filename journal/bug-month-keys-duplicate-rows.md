# A month that is respelled as its first day or as a number is inserted again (open)

**Found by** the tester of the file fixes.

**Symptom.** A table with `2026-01` accepts `2026-01-01` or `202601`, and one with `Jan-26` accepts `1/1/2026`, without a message.
A table with `01.2026` accepts `2026-01`.

**Cause.** A month is compared only with months, and `202601` and `01.2026` are numbers.

**Why it is open.** Comparing them would refuse ordinary feeds: monthly totals beside daily rows, six-digit ids and decimals. No option overrides
that refusal. Refusing only if all dates are first days was not tried; it would refuse the first daily feed into a table of months.

**Test.** `KeySpellingTest.respelledDatesInsertNoRows`, an expected failure.
