# New codes were refused as months in another language

**Found by** the tester of the file fixes.

**Symptom.** A table with `PRO-1` to `PRO-119` refused `DES-1` to `DES-119`.

**Cause.** Both prefixes name December, and most of the keys are valid months.

**Fix.** Two different names in one layout are codes if the layout's cells have at least 10 numbers and at most 3 months. A monthly
or quarterly series has more months. Counting non-dates would miss `LED-2001` and `GEN-2001`, and separating the languages other than
English would miss `SEP-10` and `SET-10`. The cost is a [translated annual series](bug-dates-accepted-as-codes.md).

**Test.** `KeySpellingTest.acceptsCodesWhosePrefixesNameOneMonth` and `refusesARespelledMonthOfALongSeries`.
