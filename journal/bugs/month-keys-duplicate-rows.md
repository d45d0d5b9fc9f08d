# A month that was respelled as its first day or as a number was inserted again

**Found by** the tester of the file fixes.

**Symptom.** A table with `2026-01` accepted `2026-01-01` or `202601`, and one with `Jan-26` accepted `1/1/2026`, without a message.
A table with `01.2026` accepted `2026-01`.

**Cause.** A month was compared only with months, and `202601` and `01.2026` were only numbers. Comparing them unconditionally would refuse
monthly totals beside daily rows, six-digit ids and decimals.

**Fix.** They are compared if the layouts of both cells hold months: in the table and the input together, under 2% of the rows are later than the
start of a month, and under half are no dates. A decimal is read by value, since `2026.1` must share a hash with `2026.10`.

A feed of only `2026-01-01` into a table of months is refused. It can be the first daily feed, but has the bytes of January's feed saved by a
spreadsheet. With a second day, or any other stored day, it loads. One test case demanded that `2026-01` load beside a lone `2026-01-01`, and
demands a refusal instead.

Of 416 feeds that respell keys between 14 formats of days and 9 of months, `8b7cc63b` accepts 332 and the fix none. Of 488 sequences of feeds
with new dates, totals, ids or codes, both refuse the same 3, which are ambiguous, like `1.29` beside `1.2900`.

**Limit.** Between two forms of numbers, such as `202601` and `20260101`, one number that is no date skips the comparison. That spares
columns of ids the hashing.

**Cost.** The column summary has a further count, and the hashes changed, so the protocol version is 8.

**Test.** `KeySpellingTest.refusesRespelledDatesAndMonths` and `acceptsKeysThatAreDistinctTexts`.
