# Four keys with one new text aborted every later pass

**Found by** independent tests of 0.3.0.

**Symptom.** Four customers moved to `Rosewood Manor` under `prefer latest`, and no pass committed again.

**Cause.** Nothing tells that text from `Keine Angabe`, and the only answer to the doubt was an abort.

**Fix.** Such a text is doubtful: it neither spreads nor is replaced, so its rows are detached and reach the review. `merge` and protected keys cannot detach, and still abort.

**Cost.** One more round under `prefer latest`, from cluster version 9. The rows lose their keys until someone reviews them.

**Test.** `ValueFormInvariantTest.newTextThatWouldReplaceUnrelatedValuesDoesNotSpread`, which replaces the test of the abort and keeps it for `merge`.
