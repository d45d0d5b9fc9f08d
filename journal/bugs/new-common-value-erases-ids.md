# A new value of eight customers erased their ids

**Found by** the tester of the repair invariants. It was a regression of those fixes, and in no release.

**Symptom.** Under `prefer latest`, eight customers got the status `Deceased`, and the pass cleared their ids. A feed with a new agent cleared 119.

**Cause.** A text that may be a marker neither spread nor was replaced, which left only the detach.

**Fix.** That change is undone. The pass aborts, changes nothing, and names both remedies. Exempting client edits would not have helped the feed, and a connector writes markers as edits too.

**Cost.** [The abort](new-text-aborts-every-pass.md) is open again. A pass under `prefer latest` has one round less.

**Test.** `ValueFormInvariantTest.newTextThatWouldReplaceUnrelatedValuesDoesNotSpread`, which demands the abort under both policies, and unchanged keys after the remedy.
