# A search missed a split group that was rewritten before the first round

**Found by** `GroupCounterPropertyTest` with 400 seeds instead of 100, during [other work](../design/changed-cells-once.md). Seed 125 counted no violating group under a rule that had one.

**Cause.** A worker whose values of a split group exceed a round announces that more will follow, and the partial summaries then wait. If rewrites preceded the counter's first round, the worker sent
the remaining values before that same round. No later announcement restarted the count of rounds, so the search ran one round before the summary arrived.

A pass makes no rewrite before its first count, so we know of no way for it to reach this state.

**Fix.** A round with such an announcement does not count toward the end of the update. Where further values do follow, the rounds are the same as before.

**Test.** `GroupCounterPropertyTest.searchWaitsForASplitGroupThatIsRewrittenBeforeTheFirstRound`.
