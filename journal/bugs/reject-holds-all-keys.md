# `reject` on a dry run ended the controller's leader

**Found by** the tester of limits, with a decision of 90,000 cells in rows with keys of 1,500 bytes, on 128 MiB.

**Cause.** `ReviewPlanner` collected every key, to count the rewrites by source, even without a source column.

**Fix.** It reads the sources in batches of at most 1,000 keys or 512 KiB, and keeps no key without a source column.

**Test.** `SmallHeapProcessTest.rejectOfADryRunMayReadMoreKeysThanFitInTheHeap`.
