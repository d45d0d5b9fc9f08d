# The SQL views omitted a dry run while it was applied

**Found by** a tester of passes, who polled `fdrepair.rewrites` and `fdrepair.decisions` during `repair --apply`. Some queries had
no row for the pass, and a few failed with 55000.

**Cause.** The apply sets the pass's state to running, and the views list only passes with a result. The decisions view also fetched
the pass again after it had filtered it.

**Fix.** The views, and the rewrites of one row, take a running pass that has an end time for a dry run. The decisions view fetches each
pass once. Other readers of a log still refuse a running pass, because `reject` must not plan for a dry run that is about to commit.

**Test.** `RunningApplyViewTest`.
