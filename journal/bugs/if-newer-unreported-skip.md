# `--if-newer` skipped a row and counted it as loaded

**Found by** the developer of exact sequence values; the tester of the file connectors confirmed it.

**Symptom.** A client wrote the sequence column between the staging and the commit. The stored row stayed, and the load
reported 0 skipped rows.

**Cause.** The count was taken at the staging, but the commit decides.

**Fix.** The client pins the version that its commit ends. Afterwards, each node that staged a shard counts again
against the final state of that version (`load.recount`, `SkippedRowCounter`). Counting while applying the commit would
stall the shard for a time proportional to the load, and blocking writes would break the promise that they continue. The
cost is a second join of the load's keys, concurrent with its compaction; it was not measured. If a node fails between
the commit and its answer, or the next load of the table replaces its state, the result has that shard's earlier count
and says so.

**Test.** `BulkLoadTest.countsTheRowsThatItsCommitSkips` and
`reportsItsCommitWithTheEarlierCountIfTheShardsFailBeforeTheirRecount`.
