# Several repeated wrong values erased correct keys

**Found by** independent tests of 0.3.0.

**Symptom.** In groups of 10 right rows and five wrong values of 2 or 3 rows, the minority rows lost their keys.

**Cause.** Any group without an absolute majority counted as a key that several entities share.

**Fix.** A value with eight rows and over three times the weight of the next is a clear plurality, and its group is not contested.

**Cost.** A shared key with one such large entity is merged, unless identifiers separate them.

**Test.** `CustomerInvariantTest.clearPluralityKeepsItsKeyAgainstSeveralRepeatedErrors`.
