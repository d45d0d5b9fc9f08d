# A majority with reordered words loses (open)

**Found by** the tester of passes.

**Symptom.** Most cells of a column look like `237 X`. In a group with `X 237` in 12 rows and `237 X` in 3, the 3 rows can
win: they do in 11 of the test's 20 groups.

**Cause.** `PriorBound` takes a similar value in a rare format for a possible typo, unless it adds text to the other value.
Reordered words add none.

**Fix.** None attempted. A positive test for a typo, such as a bound on the edit distance, would change other decisions, and
needs the quality scores measured again.

**Test.** `RepairDecisionTest.majorityWithReorderedWordsWins`, an expected failure.
