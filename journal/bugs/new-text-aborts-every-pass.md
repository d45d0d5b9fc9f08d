# Four keys with one new text abort every later pass (open)

**Found by** independent tests of 0.3.0.

**Symptom.** Four customers move to `Rosewood Manor` under `prefer latest`, and no pass commits until one runs with `--max-rewrite-share 1`.

**Cause.** Replace that text with `Keine Angabe`, which has the same length, shape and history, and whose words the table lacks too. A pass cannot treat the two tables differently without a dictionary.

Each group has one row with the text and older rows with a street, and a committed snapshot satisfies every rule. That leaves these results:

| Result | For `Rosewood Manor` | For `Keine Angabe` |
|---|---|---|
| The text spreads | Right | Every street of those customers is destroyed |
| The text is reverted | The directive is disobeyed, again after each feed | Right |
| The row loses its key | Correct ids are erased. This was [tried and undone](new-common-value-erases-ids.md) | Correct ids are erased |
| The pass aborts | Nothing is lost, but an operator must act | Nothing is lost, and the message names the `ignore` line |

Only the abort is never a wrong answer, so it stays. Leaving those groups violated would break the promise of a consistent snapshot.

**Review.** A text without its column's usual digit, of an unknown shape, or among frequent categories now has a confidence of at most 0.67. A dry run therefore lists these decisions first, and
the review shows a marker that fewer than four keys have taken. It had a confidence of 1 before.

**Tests.** `ValueFormInvariantTest.newTextOfFourKeysDoesNotAbortThePass` is expected to fail. `SelectedValueTest.newestTextThatMayBeAMarkerReachesTheReview` checks the confidence.
