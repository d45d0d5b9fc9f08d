# Reconciling the catalog with the shards after a promotion

**Problem.** A RECOVER imposed the catalog on the shards. But either side may be the one that has missed something, and a shard applies only what was committed. Imposing an
older catalog [stopped intact shards](../bugs/recovery-removes-committed-column.md), and [left tables that nobody could read](../bugs/recovery-leaves-unlisted-tables.md).

| Missed | By | Now |
|---|---|---|
| A column | The controller | It adopts the longest committed list, and repeats the marker |
| A column | A shard | It gets the column as NULL |
| A drop | The controller | A shard reports it, and the controller drops the table |
| A drop | A shard | The controller lists every shard's unknown tables, and drops them |
| A creation | The controller | It adopts the table, whose name the shards store, if its last operation follows the survivor's log |
| A purge | A shard | The controller repeats it |
| A purge | The controller | It adopts the key from any shard |
| A split | A shard | It continues with its provisional cut |
| A split | The controller | It adopts the shard count |

A first version aborted a creation that the survivor had only seen begin, and the shards then dropped a table that they had committed. Seed 100058 of `RecoveryScenario`
found that. The catalog now forgets such an operation, as if it had missed all of it.

Refusing the RECOVER was the simpler option. It would have told the operator to drop a table of which most shards are intact. Dropping all unknown tables
would have done the same without asking. Until `cluster upgrade finalize`, the catalog cannot adopt anything, so the RECOVER aborts and the table stays unrecovered.

## Splits

| Option | Result |
|---|---|
| The parent keeps its old table until all replicas of its children have committed | Not built. No split would wait, but the table takes twice its space for as long as a node is down, each purge must rewrite the kept copy, and a recovery needs a second split that may find the parent promoted too |
| The last round waits for all replicas | Not built. The slowest disk would set the pause of the writes, and a dead node would cost pauses of up to 8 s |
| **The early rounds are logged, and wait for all replicas** | Chosen. A survivor lacks at most the writes since the last early round, and the last round still needs only a majority |

The shard count is adopted before the RECOVER, and not by its stager like the columns. The marker aborts an open split, which would discard the only rows of a shard that is still prepared
while its parent has committed. For the same reason, a promoted controller forgets an undecided split, so that such a shard refuses requests until the marker.

## Entries that throw

Catching every exception in `apply` was rejected. An exception may be one replica's own, from its disk or a race, and that replica would then skip a write that the others have.
Stopping it is the safe reaction. Instead, the entries whose content a lagging sender chooses are validated first: markers, retentions and writes. `RecoveryScenario` looks for others.

## Simulation

Seeds 330,001 to 332,000 of `SimulatorMain --recover` pass at `03e23a40`. Each has one recovery, and together they have 6,205 backups, 3,127 restores, 1,003 of either that the loss interrupts, 1,272 added
columns, 1,290 indexes, 1,253 purges, 1,253 drops, 714 splits and 529 more during which the survivor stops. A row that has not changed since then must survive on every shard.

Earlier seeds found the bug above, a bound that was off by the new term's first entry, [a write that a lagging replica refused](../bugs/handle-outlives-its-columns.md),
[two failures beside new shards](../bugs/recovery-fails-beside-new-shards.md), [a shard that refused clients for ever](../bugs/global-index-misses-recovered-rows.md) and
[a repeated backup](../bugs/repeated-backup-fills-two-slots.md).

If shards may remove committed columns again, 2 of seeds 1 to 40 fail. With three random nodes in every seed, none of 60 had failed, so half of the seeds now take the controller's members.
The scenario has no concurrent writers, which `PermanentLossTest` has, and no transactions.

## What stays open

- A partial transaction can only [be named](../bugs/recovery-names-no-partial-transaction.md).
- [Three more cases](../bugs/recovery-open-cases.md) leave no evidence on any survivor.
