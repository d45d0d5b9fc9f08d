# Passes grew a row until its compaction ended nodes

**Found by** the developers, and reproduced by the tester of limits: reference rules copied three values of 1 MB into one row per
pass. At about 40 MB, two nodes of 128 MiB ended.

**Cause.** Only writes and loads had a row limit.

**Fix.** `RowGrowthCheck` aborts a pass that would grow a row beyond 16 MiB, or an eighth of the heap if that is more, and names
the row. The limit of writes, 8 MiB, was too low: one corrected typo in a full row would have blocked every pass.
A row that is already too large for the heap needs one start with a larger `--memory` to shrink it.

**Test.** `PatchContentTest.passMayShrinkButNotGrowAnOversizedRow`.
