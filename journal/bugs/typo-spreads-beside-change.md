# A typo spread if its write also changed another cell

**Found by** the tester of the repair invariants. It was a regression of those fixes, and in no release.

**Symptom.** One write gave a row a new email and the surname `Dakton`. It replaced `Dalton` in three other rows, at a confidence of 0.94. So did month 19 and a truncated street.

**Cause.** `RecordChanges` linked every cell of a write to any unrelated change, and a linked cell has no typo evidence.

**Fix.** A value that resembles the replaced one is linked only if it is neither free text nor a lossy copy, and the rules or its frequency tie its column to the changed one. If it then spreads, its confidence is at most 0.67.
The rules alone were not enough: without `phone -> street, zip`, nothing in them relates a street to its zip.

**Cost.** A mistyped zip beside a new street still spreads, but reaches the review. Two [further cases](similar-key-beside-change.md) needed a lookup.

**Test.** `CustomerInvariantTest.typoBesideAnotherChangeIsReverted` and `similarZipOfAMoveSpreadsAndReachesTheReview`.
