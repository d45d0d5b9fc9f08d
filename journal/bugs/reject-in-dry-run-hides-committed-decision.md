# A reject that restored nothing removed a committed decision from the review

**Found by** the tester of the repair fixes. A dry run and a later pass had the same decision. Rejecting it in the dry run skipped its cell, as documented, but the pass then called it rejected, although its rewrite stood.

**Cause.** The fix for stale review pages caused it: it counted the ids of every later reject.

**Fix.** For a committed pass, a reject counts if it is of that pass, or has restored a cell.

**Test.** `ReviewQueueTest.rejectInAnEarlierDryRunLeavesTheCommittedDecisionPending`.
