# A pass reverted a feed's correction with its own copies

**Symptom.** A feed's wrong value won, and a pass copied it to the other rows of its group. The feed then sent the right value, and the
next pass overwrote it with those copies. The report ranked that feed as the cleanest, because none of its cells had been overwritten.

**Cause.** A count does not show which rows are a pass's copies, so they voted as independent rows. The feed's earlier value also made
its correction look stale.

**Rule.** Once loads have replaced a value in every row whose source wrote it, the copies are no evidence (`LoadedChanges`). A clear
repair that reverts a load waits until the histories of its majority show a row that is no copy (`RetractionCheck`), for majorities of up to 16
rows per reloaded row. `rewrites_by_origin` counts the rewrites to a value that one other source alone had.

**Conflicts under `~>`.** Only the last vote listed them, although it could still change the table, and it listed one conflict per row.
A vote that changes nothing now lists every conflict of the final table.

**Tests.** `RetractionInvariantTest` and `WithheldConflictTest`. `InferenceRoundCountTest` expects one more round, for the empty check.
