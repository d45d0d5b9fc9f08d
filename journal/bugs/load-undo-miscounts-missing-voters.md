# The undo of a load miscounted the voters that were gone

**Found by** the testers of the clients and of the feeds; the last row by reading the code.

| Symptom | Cause |
|---|---|
| A spread value stayed, and nothing counted as skipped, after two of its three voters had been purged | A purge removes a row from the load's record, so its vote looked independent |
| The same after four edits of the voters, once the pass's snapshot was gone | A history has three changes |
| A right repair was reverted although the load's rows had been deleted before that pass | A deleted row counted in every later pass |
| A right repair was reverted after later passes had repaired more rows of its group | Their copies counted as voters of the earlier pass |

**Fix.** See [the design](../design/load-undo.md#unknown-votes). A purge counts the rows that it removes from each load. A rewrite that the unknown votes can have decided is checked against the table's other rows, and is then kept, reverted, or skipped and counted.

**Cost.** One more query per batch of rewrites. Only an undo with such a rewrite scans the rules' columns. Until `finalize` it scans nothing, and counts every such rewrite as skipped.

With 1.5 million rows, two rules and 40,000 rewrites on three nodes and four shared cores, three dry runs of an undo took 4.1, 2.2 and 2.3 s. After two purges, which put the 20,000 right repairs in doubt, they took 4.8, 3.1 and 2.5 s,
and reverted the same number of rewrites, with none skipped. The machine's load average was about 120. The undo was not timed before the fix.

**Test.** `LoadUndoTest`: `revertsWhatPurgedRowsHaveSpread`, `keepsRightRepairsBesidePurgedRowsAndCountsTheRewriteWithoutVoters`, `decidesOrCountsASpreadValueWhoseVotersHaveForgottenTheirCells`,
`keepsARewriteThatFollowedTheDeletionOfTheLoadsRows` and `keepsARepairThatTheCopiesOfLaterPassesCannotHaveDecided`.
