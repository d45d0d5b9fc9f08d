# New codes were refused as months in another language

**Found by** the tester of the file fixes.

**Symptom.** A table with `PRO-1` to `PRO-119` refused `DES-1` to `DES-119`.

**Cause.** Both prefixes name December, and most of the keys are valid months.

**First fix.** Two different names in one layout were codes if the layout's cells had at least 10 numbers and at most 3 months. A monthly
or quarterly series has more months. Counting non-dates would miss `LED-2001` and `GEN-2001`, and separating the languages other than
English would miss `SEP-10` and `SET-10`.

The tester of key spellings then found `DES01` to `DES08` refused beside `PRO01` to `PRO08`, which have too few numbers, and `MARS-n` beside
`MAR-n`, because only three letters were compared.

**Fix.** Names of at most four letters, not both English, with at most 3 months, are codes if two of four indicators hold: the number 1,
10 numbers, upper case, and no English name. Each alone also fits a translated series: `Dec-01`, `Dec-16` to `Dec-25`, `DEZ-25`, and `Dez-25` as
`déc.-25`.

**Cost.** An [annual series with two indicators](dates-accepted-as-codes.md) gets only a notice. Codes with one, such as `SET-10` to `SET-15`
beside `SEP-10` to `SEP-15`, or `set-10` to `set-39` beside `sep-10` to `sep-39`, are refused as ambiguous.

**Test.** `KeySpellingTest.acceptsCodesWhosePrefixesNameOneMonth`, `acceptsKeysThatAreDistinctTexts` and `refusesARespelledMonthOfALongSeries`.
