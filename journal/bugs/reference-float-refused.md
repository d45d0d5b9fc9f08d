# A reference value was refused although the column held its float

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** `-122.419416` for a FLOAT column was a violation, and then did not fit.

**Cause.** The nearest float is `-122.41942`, and every rounding was refused.

**Fix.** A fraction takes the text of its nearest float if a cell of the column has that float, so `run` introduces no
rounded value. The first such fraction costs one more read of the input, and a set of the column's distinct values. The
check of stored keys rounds too, which it had stopped doing.

**Test.** `FeedProcessTest.referenceValueEqualsTheNearestFloatIfTheColumnHasIt` and
`ParquetFileTest.refusesAFloatKeyColumnThatRoundsAStoredKey`.
