# Four keys with one new text aborted every later pass

**Found by** independent tests of 0.3.0.

**Symptom.** Four customers moved to `Rosewood Manor` under `prefer latest`, and no pass committed again.

**Cause.** Nothing tells that text from `Keine Angabe`, and the only answer to the doubt was an abort.

**Open.** A first fix detached the rows of such a text instead of aborting. That [erased correct ids](new-common-value-erases-ids.md), which is worse, so it was undone.
A fix needs a pass that can withhold a group of an exact rule, which the promise of a consistent snapshot excludes.

**Test.** `ValueFormInvariantTest.newTextOfFourKeysDoesNotAbortThePass`, which is expected to fail.
