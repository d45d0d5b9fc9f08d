# Purging a row

## Problem

A deleted person's values stayed in segments, deltas, histories, snapshots, tombstones, the record of changes, rewrite logs, the retained index and the Raft logs.
They were also on other shards, in the votes and decisions of other rows, and on the controller, in resolutions and messages.

## Design

A purge is a [split](splitting.md) by one whose only child does not get the row. That code already rewrites every kind of file under writes, replicates the result, and swaps it in atomically.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Removing the row | Rewrite the files that have it | Delete it and force a compaction. Snapshots and logs are never compacted, so they would have to be released, which ends undo. One encryption key per row would end dictionary encoding |
| Delta files | Rewrite all of the row's shard | Only those of its segment. A file is shared, and keeps sections that no list references any more |
| Values in other rows' votes and decisions | Redact those that no other row has now | Redact all of the row's values, which would erase a common city from every log. Only the decisions of its own lines, which misses withheld ones, and the key that a person's rows share |
| What the shards get | Hashes of a value's first 128 bytes, outside the Raft log | Whole values. Decisions and votes store abbreviations |
| Raft logs | Snapshots, until every log file starts from a checkpoint after the purge | A snapshot of every group once a minute. It needs no state, but each one adds a layer to every table |
| The retained index | Delete it | Rewrite it. Its arrays address rows by number |
| Row copies | Deleted two minutes after their segment | Their usual ten minutes |
| The key | Stays | Redact it too. The change feed must name the row that its readers have to delete |

A sealed log's first frame has the previous checkpoint, which can hold a resolution or a prepared write. So it is not enough that the current checkpoint follows the purge.

## A wrong guess

The first version kept the decision id in the row's own lines. On the insurer table, the purged key 1317 then led to a decision with `street = '563 Insale St'`. Other rows have that street, so it
was not redacted, but the link said whose it had been. The row's lines now lose their ids and votes.

The rule also redacts too much: a vote of ten rows for a value that all of them have since lost becomes `[purged]`. That vote cannot be told from one of ten rows that were purged one by one.

## Test

`PurgeTest` decodes every file of every simulated node, whether referenced or not, with all dictionary entries and archive records. Before the purge it finds the row's values in segments, deltas,
memtables, patches, archives, changes, tombstones, active and sealed Raft logs, the controller's archive and the retained index. In five runs, four of them with a power loss during the purge, the files were clean after
60 to 90 s. The stated 5 minutes cover a busy group, which needs two more snapshots.

## Open

- One purge per row. A list of keys would share the scan of the logs and the index build.
- After a start, an unreferenced file has the lease of a new one, which is an hour.
- During a purge on four shared cores, the write p99 was 147 to 236 ms against 9 ms.
