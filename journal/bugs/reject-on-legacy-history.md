# `reject` guessed at histories of 06095eaa, and the catalog listed a released snapshot

**Reject.** [`LegacyCellLog`](reject-misses-legacy-rewrite.md) ordered a row's changes from the rewrite logs, in 229 lines, and three cases stayed
wrong. Two different pasts give the same history and logs, so no rule can be right.

Refusing every legacy pass would be simplest, but most rows are as their pass left them, and the fixtures reject such a pass. So `reject` refuses
if the row has changed since the pass, and either the cell has been written or a determinant has any history. A dry run is checked whole,
because a reject rewrites its patch in the current format.

**Snapshot.** The catalog [cannot tell](replay-revives-snapshot.md) whether the shards have released a legacy repair's snapshot. It now applies
the retention of the pass's own release, under which reviews count against every pass. That may release a snapshot which exists, but the flag
is then true to the shards. The rule runs both on a checkpoint of an earlier format and on each decision, so members agree wherever their
checkpoints are.

`ReleasedSnapshotTest` made the shards release a current pass's snapshot with a forged command, and expected the catalog to follow. No release
does that, so `CatalogReplayTest` replaces that expectation with the checkpoint that 45a04ebf wrote.

**Tests.** In `LegacyHistoryRejectTest`, each case keeps its counts with the complete history, and expects the refusal with the legacy one.
