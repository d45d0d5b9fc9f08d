# Every rule repeated its whole `where` clause

**Found by** the tester of limits. `rules set` with 1,000 dependents and one `in` list of 230,000 characters ended two controller
leaders of 128 MiB.

**Cause.** Each dependent's `Rule.text` had the whole clause, 225 MB in all. The same texts named a pass's counts and messages.

**Fix.** The parser formats a line's determinant and clauses once. Above 1,000 characters, each ends in its length and a hash, so
that the text still identifies the rule across versions. `formatStatements` formats whole rules on demand, so `rules show` and the
difference that `rules set` prints stay exact.

**Test.** `RulesParserTest.ruleTextAbbreviatesALongClauseButStaysDistinct`.
