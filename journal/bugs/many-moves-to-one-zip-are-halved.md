# Many moves to one similar zip keep the new street and the old zip (open)

**Found by** the author of the [fix for a move with one error](move-with-one-error-mixes-addresses.md), in its test.

**Symptom.** Without a directive, one load moves three of the five rows of 24 customers from the zip `50001` to `50002`, which no other row has, and to new streets. One row of each has a typo in its street.
Some customers get the new street with the old zip. If each has a zip of its own, all moves stay whole.

**Suspected cause,** not isolated. A value that conflicts in many groups looks like a default, which is a copy and no change, and so is not linked to its street. No fix was tried.

**Test.** `WrongRepairTest.manyMovesToOneSimilarZipKeepIt` is an expected failure.
