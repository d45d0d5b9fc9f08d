# `run` widened floats before the rules saw them

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** With a FLOAT part beside a DOUBLE part and one output file, `ignore rate = '-999.9'` matched nothing, and
correct cells were rewritten. With a directory, a FLOAT part refused a winner from the DOUBLE part.

**Cause.** The floats were read as the equal doubles before the load. A FLOAT part always kept its type.

**Fix.** Only the writer widens. It leaves out the key and the columns of rules, where 19.989999771118164 beside 19.99
would be a violation in the output. FLOAT parts take the common type if a new value of their column needs it.

**Test.** `FeedProcessTest.rulesSeeTheShortestTextOfAMergedFloat` and `floatPartTakesAWinnerThatNeedsADouble`.
