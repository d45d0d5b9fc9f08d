# Many moves to one similar zip kept the new street and the old zip

**Found by** the author of the [fix for a move with one error](move-with-one-error-mixes-addresses.md), in its test.

**Symptom.** Without a directive, one load moved three of the five rows of 24 customers from the zip `50001` to `50002`, and to new streets. One row of each had a typo in its street.
Some customers got the mistyped street with the old zip.

**Cause.** The first guess, that `50002` counted as a default and lost its link to the street, was wrong: the link existed. The two right rows answer the old street in the vote, while the typo answers them, so the typo had the greatest lead.
Its single row was not the first of the zip's three, so the two values counted as different writes, and the zip lost with the street that it was linked to.

**Fix.** One row's unusual variant of a value that the same load has given to several rows is a copy. A linked value also wins if any row of its load wins the leading column.

**Test.** `WrongRepairTest.manyMovesToOneSimilarZipKeepIt`.
