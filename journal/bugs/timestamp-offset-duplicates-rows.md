# Keys with another UTC offset duplicated every row

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** A feed with `10:00:00+01` was inserted beside the stored `09:00:00+00`.

**Cause.** A key's shape ignored the offset's digits, so no key was sampled. It also ignored a fraction's trailing zero,
so `7.10` passed beside the stored `7.1` and `7.25`.

**Fix.** Both count in the shape. The stored sample can lie in one season, so keys with an offset are always sampled,
and are also looked up with the stored offsets plus and minus one hour. The cost of these reads was not measured.

An [exact check](unsampled-key-notation.md) later replaced the sampling.

**Test.** `FeedProcessTest.refusesAStoredKeyInAnotherNotation`, `refusesAStoredKeyWithTheOffsetOfDaylightSavingTime` and
`distinguishesLineNumbersFromPaddedFractions`.
