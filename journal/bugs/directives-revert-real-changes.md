# Directives reverted real changes that look like errors

**Found by** an independent tester, who planted each case ten times. It was a regression of the [conditions of directives](../design/conditions-of-directives.md), and in no release.

| Directive | Real change, in one loaded row | Lost, of 10 | In 0.3.0 | Now |
|---|---|--:|--:|--:|
| `prefer latest` | `Oak St` to `Oak Ct`, `4th St` to `5th St`, or a spouse's email | 10 each | 0 | 0 |
| `prefer latest` | A move with a stale city, which lost its zip | 10 | 0 to 2 | 1 |
| `prefer latest` | A move that only a new household member reports, who lost the phone | 7 | 0 | 0 with the household's surname |
| `trust` | A married name beside the former email | 10 | 0 | 0 |
| `trust` | A move to an unseen, similar zip, which lost zip and city | 10 | 1 | 1 |

The one lost zip differs from the old one in one digit, and its row has the old city, so it looks mistyped. Planted cases of the same kind also lost a corrected phone, the version `v2.3.2` after `v2.3.1`, and a completed number.

**Cause.** Each condition took the absence of evidence for an error. One row that replaced an accepted value by one keystroke was a typo, although a change and a correction have that history too.
Any holder of a value made it another entity's, any contradiction made a key wrong, and any new entity was a stranger.

**Fix.** A value loses only on evidence that a real change lacks, and otherwise wins and reaches the review. [The design](../design/evidence-against-a-directive.md) has the options and their figures.
The two tests of the history, and the test of a trusted name against the email, are removed. `RelatedEntities` looks up whether two entities share a second value, and a new street confirms its zip.

**Cost.** More typos spread, at a confidence of 0.67. A row with another entity's value, and a new entity's row, make one more batch of lookups. [Some cases](ambiguous-selected-values.md) stay wrong.

**Tests.** In `SelectedValueTest`: `selectedValueThatMayBeAChangeOrATypoWinsAndReachesTheReview`, `newestSimilarCodeWins`, `customerMayTakeTheEmailOfASpouse`, `moveWithAStaleCityKeepsItsZip`, `newRelativeMayReportAMove`,
`trustedSurnameWinsBesideTheFormerEmailAndReachesTheReview` and `trustedMoveToASimilarZipThatNoRowHasKeepsZipAndCity`. `CustomerInvariantTest` plants three of them in random tables.

**Replaced tests.** `trustedFirstNameLosesToTheOneInTheEmail` demanded the opposite of the married name, and is removed. Three cases of `newestDamagedCopyLosesAndReachesTheReview` demanded that `Garcondal`,
a phone's new digit and a zip's new digit lose without any evidence. They now must win and reach the review, and cases with evidence have taken their place. Three further tests got a typo that their table shows as one, or a housemate.
