# The review page decided other cards and rows than it showed

**Found by** independent tests of 0.3.0.

**Symptom.** A second click decided the next card. A stale tab accepted a rejected decision, "rejected" a dry run that a pass had replaced, and resolved under a rule that it never showed.
Long keys could not be resolved, pasted line breaks became spaces, and undone passes looked as if they were in force.

**Cause.** A form named a decision, but nothing checked that the decision was still pending, or the rule still the same. The redirect put the next card's button under the pointer.

**Fix.** Each action first checks its decision, and is refused with the cause. `accept` refuses a rejected or undone decision, and a resolve carries the rules' version. The notice names the decision.
After an action, a CSS animation disables the buttons for 1.5 s. A confirmation page would cost a click for each decision, and a frame for each card would need a weaker content security policy.

**Cost.** An action takes a few more reads.

**Test.** `ReviewPageProcessTest`: `delayedSecondClickDecidesNoOtherCard`, `staleTabChangesNothingAndSaysWhy`, `dryRunThatAPassHasReplacedTakesNoReject`, `groupWithALongKeyTakesATypedValueWithALineBreak`.
`ReviewQueueTest.decisionWhoseRewritesWereTakenBackCannotBeAccepted` and `resolveOfOtherRulesThanTheExpectedOnesIsRefused`.
