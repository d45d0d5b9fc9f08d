# `reject` skipped a rewrite that was undone and repeated

The tester of reviews undid pass 1, loaded the same feed and ran another pass. `reject --pass 1` skipped the cell.

**Cause.** `rewrite_position` was stored only if the cell had an earlier change. The feed equalled the stored value, so it was a
write without a change.

**Fix.** It is also stored if the cell was written after its row's insertion, which costs such a cell a few bytes.

**Test.** `ReviewTest.rejectRestoresARewriteThatWasUndoneAndRepeatedAfterAFeed`, which failed without the fix.
