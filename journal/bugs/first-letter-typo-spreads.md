# A typo in a word's first letter spread under a directive

**Found by** the tester of the [fix for reverted changes](directives-revert-real-changes.md). That fix had brought back this bug of 0.3.0.

**Symptom.** Under `trust` or `prefer latest`, one row's `Nichael` replaced `Michael` beside `michael.k0@`, and `Qashington St` replaced `Washington St`.

**Cause.** So that `Oak Ct` wins, no other capital at the start of a word counted as a typo, whatever the evidence.

**Fix.** The exception covers only words of up to four letters, of which many real pairs exist, and no word that another dependent contradicts.

**Tests.** `SelectedValueTest.trustedInitialLosesToTheNameInTheEmail`, and `Qarcordal` in `newestDamagedCopyLosesAndReachesTheReview`.
