# A number in a name column erased the row's id

**Found by** the tester of the repair invariants. It was a regression of those fixes, and in no release.

**Symptom.** Under `prefer latest`, a feed sent the surname `42`. The pass kept it and cleared the customer id, although all other cells agreed.

**Cause.** Every number of two to four digits among words may be a label such as `911`, and such a value was never replaced.

**Fix.** If the key has further dependents, the value loses like a marker, at a confidence of at most 0.5. Requiring other numbers in the column would have lost `911` among models that have none.

**Cost.** A real `911` or `One Size` beside further dependents is overwritten until someone reviews it. If the column is its key's only dependent, nothing tells `42` from `911`, and the row is still detached.

**Why the remainder stays.** In `item -> name` with 400 names without digits, one newest row has `42` in one table and `911` in the other. Reverting it destroys the real model, and spreading it destroys the real name in every row.
An abort would stop all passes for one stray cell. The detach loses one key cell, keeps both values, and has a confidence of at most 0.25, so the review shows it.

**Test.** `CustomerInvariantTest.newestNumberInANameIsRevertedAndReachesTheReview`. `ValueFormInvariantTest.newestNumberInTheOnlyDependentKeepsItsKey` shows the remainder, and is expected to fail.
