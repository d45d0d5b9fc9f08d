# The row order decided ties that the row's own cells decide

**Found by** the classification of all wrong rewrites in [seven nights](../measurements/seven-nights-of-customers.md). "Wrong" is model-labelled.

**Symptom.** Without a directive, Mia Harlanham's two rows had `mia.harlanham16@` and another customer's `richard.hamdal90@`, and the second won. So did `@esample.com` against `@example.com`.
A loaded email of another customer filled a NULL.

**Cause.** Both values were equally frequent and well-formed, so the primary key hash decided. A real value also outranked a NULL whatever the lookup of its other holders had shown.

**Fix.** An exact tie of two texts goes to the one that a uniform dependent spells out, or else to the spelling with fewer unknown trigrams. Another entity's exclusive value does not outrank a NULL.
Looking up the other holders of each tied value would be stronger evidence, but scans a column in every first pass, so it was not built.

**Test.** `WrongRepairTest.nameInTheEmailDecidesATie`, `commonSpellingWinsATieOfUncommonValues` and `anotherCustomersEmailFillsNoGap`.
