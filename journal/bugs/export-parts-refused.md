# The parts of an export were refused when loaded one by one

**Found by** the tester of the key check.

**Symptom.** With keys from `ORDER.1` to `ORDER.12`, a later part failed for 4 of 8 tables.

**Cause.** `7.1` beside a stored `7.10` was accepted only if there were as many pairs within the table and the input as
between them. For the second part, both counts have the same expected value.

**Fix.** It is accepted if both have `.10` beside a shorter number, because then neither writer strips or pads zeros.
Other spellings, such as `7` and `007`, had the same problem: if both sides have a pair, four conflicts per pair are
accepted. Parts with very few such pairs can still be refused, and must be loaded together. A lone `1.10` beside a stored `1.1`
stays refused if no other key shows a numbering, because a writer of decimals produces the same file.

**Test.** `KeySpellingTest.acceptsKeysThatAreDistinctTexts`.
