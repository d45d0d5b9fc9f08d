# A majority with reordered words lost

**Found by** the tester of passes.

**Symptom.** Most cells of a column look like `237 X`. In a group with `X 237` in 12 rows and `237 X` in 3, the 3 rows won
in 11 of the test's 20 groups. So they did against upper case, other punctuation, an abbreviation, a prefix of one letter and
reordered fields of a date.

**Cause.** `PriorBound` took each similar value for a possible typo, unless it added text to the other value.

**Fix.** Such a majority is clear at 3:1 if another sampled value has its shape and no typo explains it. A typo is one keystroke, or
a few that keep the shape (`ValueSimilarity.differsByKeystrokes`).

The first attempt had only the test for a typo. Nine rows with `WHITE` then beat one with `white` in a column without any other upper
case, which `PriorBoundTest` caught. The second also excluded a majority from a single source. That changed no score and no test,
and was removed.

**Cost.** These lines of `docs/quality.md` changed, in precision, recall and wrong rewrites. The others are identical, also with the
fixes for default keys and `is null`.

| Tables | `45a04ebf` | With the fix |
|---|---|---|
| `billing`, nightly | 0.951, 0.817, 637 | 0.950, 0.815, 646 |
| `billing`, every 5 writes | 0.951, 0.824, 661 | 0.951, 0.821, 670 |
| Tax | 0.740, 0.011, 480 | 0.733, 0.011, 487 |

The new errors that were examined are what the rule demands: three rows with `ARAPAHO-*` or `CARSONCAR` against one with the
right value, in a column in which other values have that format too. In Tax, the share of right decisions above a confidence
of 0.99 fell from 0.994 to 0.969.

**Test.** `RepairDecisionTest.majorityWithReorderedWordsWins`, and
`LocalEvidenceInvariantTest.majorityInARareFormatThatOtherGroupsHaveWins`, of whose nine formats seven failed without the fix.
