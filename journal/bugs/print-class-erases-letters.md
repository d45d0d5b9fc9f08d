# `[^[:print:]]` matched every letter outside ASCII

**Found by** the tester of the SQL fixes. The usual clean-up with `regexp_replace` turned `José Müller` into `Jos Mller`, also in 0.3.0.

**Cause.** RE2's named classes are ASCII. The translation to Unicode covered the classes of the first report, but not `print`, `graph`, `punct` and `cntrl`. It also took every nonspacing mark for a non-letter, so
`\W` removed Devanagari's anusvara, and under the flag `i` the Greek iota, whose case folding includes the mark U+0345.

**Fix.** The four classes are translated. The marks are divided by Unicode's property Alphabetic, for which RE2 has no name, so their ranges are computed once.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres`.
