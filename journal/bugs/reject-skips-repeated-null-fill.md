# `reject` skipped the fill of a NULL that was undone and repeated

**Found by** the tester of the engine's fixes.

**Symptom.** A pass filled a NULL and was undone. The same feed was loaded, and a pass repeated the fill. A reject of the
first pass counted the cell as skipped.

**Cause.** In a history without a digest, a NULL in the earliest change may stand for a long value that an earlier release
forgot, so it never matched.

**Fix.** Such a NULL is certain if no client or load has changed the cell since the rejected pass.

**Test.** `ReviewTest.rejectRestoresANullWhoseFillWasUndoneAndRepeatedAfterAFeed`.
