# `prefer latest` and `trust` spread typos, formats and other customers' values

**Found by** independent tests of 0.3.0, and by the tester of the repair fixes in [seven nights](../measurements/seven-nights-of-customers.md). "Wrong" is model-labelled.

**Symptom.** One newest row with `3303 Bralor Rd`, `12 ELM ST` or another customer's email overwrote all rows of its household. One trusted `Srsan` overwrote two rows of `Susan`.
A newest row's NULL street erased the others, because the same row had a new email. The first fix had only lowered the confidence of some of these decisions.

**Cause.** A directive selected any value that was not missing or corrupted.

**Fix.** `SelectedValues` has the [conditions](../design/conditions-of-directives.md) that a selected value must meet. A missing value takes the time only of a column with the same determinants.

**Cost.** A real correction of one keystroke in one loaded row is reverted if nothing shows that it is the better value, and reaches the review. A table with such a directive looks up the values of its selected single rows, in rounds that a nightly pass already has.

**Test.** `SelectedValueTest`. `InferenceTest.trustedRowIsNotContested` demanded that a trusted `silvqr` replace `silver`, which 5,000 other rows have. Its replacement demands that `platinum` wins and `silvqr` loses.
