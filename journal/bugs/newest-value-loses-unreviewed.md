# Under prefer latest, the newest value lost at full confidence

**Found by** independent tests of 0.3.0.

**Symptom.** The newest street lost if its row had no phone. So did `One Size`, `911`, `Žiauliai`, and a row with the time `20260917`. Reformatted feeds and typos won at full confidence.

**Cause.** Filling the phone counted as a move, after which the row took its new group's values. A value of another type had no time. The basic form of ISO 8601 was a number or text.
`Confidence` bounded neither a consequence nor a directive's choice.

**Fix.** A filled gap is no move. A possible label in a key's only dependent is detached, and keeps its value. [Any other](number-in-name-erases-id.md) loses and reaches the review. `BasicTimes` orders the basic form in its column's unit. A decision has a confidence of at most 0.5 if it replaces the
value that a directive selects, and 0.67 if a directive selects a possible typo or lossy copy.

**Cost.** One more round and one more scan of the time column's dictionaries in a pass under `prefer latest`. More decisions reach the review.

**Test.** `CustomerInvariantTest`: "the newest value wins", `variantThatOnlyADirectiveSelectsReachesTheReview`, `loadedValueThatFollowsAFilledKeyIsNotCertainlyWrong`. `ValueFormInvariantTest`:
`newestValueThatMayBeALabelNeitherSpreadsNorIsReplaced`, `timeInTheBasicFormIsOrdered`, `newestNameWithTheSameAccentIsNoTranscoding`, `overruledNewestValueReachesTheReview`.
