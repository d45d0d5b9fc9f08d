# After an upgrade, the controller claimed a snapshot that the shards had released

**Status.** `2deb4999` fixed what this entry calls open.

**Found by** the tester of upgrades.

**Symptom.** Under 06095eaa, five rejects release the snapshot of a repair. After the upgrade, `report` of that pass failed, as it read the snapshot.

**Cause.** Old commands replayed with the rule that reviews count only against reviews. They also filled five fields that their release did not have,
among them the times that identify a pass and a version. A member's catalog thus depended on the position of its checkpoint.

**Fix.** A command's format version selects the behaviour: 1 and 2 replay as they ran, and 3, which 45a04ebf wrote, has the later rules. A new
flag would have given the old rules to the commands of 45a04ebf. A replay still shortens closed operations and records the highest evicted id, which
no later command's result depends on.

**Limit.** A checkpoint that 45a04ebf took after replaying older commands keeps the result of that replay. The catalog cannot tell such a pass from
one with a snapshot, until five later repairs release it: reviews have no `data_version`, and that replay gave them a `snapshot_time_millis`.
Clearing the flag of every older repair with five later reviews would drop snapshots that exist. The shards know, so `report` shows the live
rows if they answer that a committed pass's snapshot has expired. **Open:** `snapshot_retained` stays true for such a pass.

**Tests.** `CatalogReplayTest`. `ReleasedSnapshotTest.reportShowsTheLiveRows` failed without the change of `report`, and
`passIsListedWithoutASnapshot` is an expected failure.
