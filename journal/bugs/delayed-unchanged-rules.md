# A delayed `rules set` with unchanged text reverted later rules

**Found by** the tester of delayed requests.

**Symptom.** The first attempt of a `rules set` with the current text is delayed, and its retry succeeds. Other rules and a schedule follow. The first
attempt then stores the old text as a new version, and turns the schedule off.

**Cause.** The controller answered an unchanged text from a read, so nothing recorded the request's id.

**Fix.** The command `record_unchanged_rules` records it. It takes no lock and no growth limit, so the request still succeeds during a pass. It costs
one controller commit, and raises the catalog's format to 4.

The other requests that can be answered without a record need none: `replace-node` to the current address carries a replacement count, and
`abort` a catalog position, which any later change passes. Schedules and indexes record their no-ops, and a deletion of passes is monotonic.

**Tests.** `DelayedRequestTest.delayedUnchangedRulesDoNotRevertLaterRules`; `delayedReplacementDoesNotRevertALaterOne` covers the current address too.
