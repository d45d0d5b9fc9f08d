# rules suggest called a false rule exact

**Found by** independent tests of 0.3.0.

**Symptom.** `plan, premium -> tier` was printed as exact, and a pass overwrote 52 correct rows.

**Cause.** A composite was compared only with the number of violations of the worst single rule, which unrelated typos had raised.

**Fix.** A composite is omitted if most of its minority rows repeat one value in a few groups. Errors spread over the groups.

**Cost.** A true composite whose only errors are repeated ones is omitted too.

**Test.** `TrialRulesTest.compositeWhoseExceptionsShareFewGroupsIsNotSuggested`.
