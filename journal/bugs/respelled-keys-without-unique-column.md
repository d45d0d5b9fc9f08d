# Three respellings of keys doubled a table

**Found by** independent tests of 0.3.0.

**Symptom.** Feeds with milliseconds for seconds, `31012026` for `2026-01-31`, and `POL-1001` for `1001` inserted all 300 rows again, without a notice.

**Cause.** Two integers were always different keys, and counters were not even scanned. Eight digits were only year, month and day. Another notation needed a unique column as evidence.

**Fix.** Two Unix times are equal if they differ only in their unit, and keys that can be such times have one format only if they have one length. Six and eight digits are read in every order of the fields.
Without a unique column, an integer and the same integer with an affix are paired, and up to three other columns are compared. A fixed share of equal pairs would refuse a new region `EU-1001` whenever a column has few values,
so the pairs must differ at most a quarter as often as two arbitrary sampled rows, which must predict at least 8 differences.

A feed that also changed most rows still passed. One agreeing column now suffices, and so do the numbers alone: a second scan looks for each number's neighbor, which shows how often a pair arises by chance.
The first version probed only n + 1 and compared a column with arbitrary rows. A tester showed that it refused a second region with the same check digits, or the same range of numbers for each product.
The probes now cover the next ten numbers, and a column in which they agree is no evidence (`secondRegionMayShareCheckDigitsAndRangesOfNumbers`).

Only the first three columns were compared, and none if the load had a unique column, so a feed with new amounts and times passed although every name agreed. Pairs with an affix now compare up to 64 columns of any kind, and only
after the first scan has found such a pair (`refusesKeysWithAnAffixIfOnlyTheLastOfManyColumnsIsEqual`).

**Still open.** With consecutive numbers and no agreeing column, the input is that of a new region, byte for byte. Refusing both would stop every table with integer keys that gets a second source with a prefix.
`refusesConsecutiveKeysWithAnAffixIfEveryColumnHasChanged` is an expected failure.

**Cost.** A load of keys with 10 or 13 digits into a table with integers of other lengths is now scanned. One whose numbers pair with stored ones has up to two more scans of the keys.

**Test.** `NearDuplicateTest.refusesKeysThatFoldAlike` and `refusesKeysWithAnAffix*`.
