# `reject` restored a cell whose determinant a load had changed

The tester of reviews had pass 1 correct a zip and pass 2 a city. A load then repeated the wrong zip, and `reject --pass 2`
restored and exempted the city in a group in which that pass never saw the row.

**Cause.** A repeated load never counted as a change.

**Fix.** It counts while it is uncorrected, and so does the correction of one that preceded the pass. Neither counts if the rejected
pass has itself rewritten that determinant, because a review between a nightly feed and its pass must work.

**Test.** `ReviewTest.repeatedDeterminantIsAChangeUnlessTheRejectedPassCorrectedIt`, which failed without the fix.
