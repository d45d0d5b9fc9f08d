# Splitting shards

## Problem

A cluster kept the two shards per node that it was created with. Beyond twice its size nodes led no shard, and a load used two cores of a large node.
Nearly all state lives in a shard's files: histories, tombstones, patches, rewrite logs, the record of changes and the snapshots that undo needs.

## Design

The hash is scaled to the count, so a split by k gives the rows of shard `s` to `k*s` to `k*s+k-1`. Each table has its own count, and its split is an operation
like a load: it holds the table's lock, and commits a new table version. The existing protocol supplies atomicity, fencing and recovery.

1. `SplitScheduler` adds empty groups, and raises the cluster's count once they run.
2. Each parent's leader rewrites every file of a checkpoint into one part per child (`TableSplitter`), and the child's leader fetches and replicates it. Later rounds
   convert only new files. They end after one of under 250 ms, or after five.
3. The last round runs while the parents are prepared, which holds back writes. It has a timeout, so a lost node does not stop the table's writes for long.
4. At the commit, the children's staged stores replace the old ones. Old stores stay for pinned readers and for retries.

A request carries the count that its client assumed, and a wrong one gets `SHARD_SPLIT`. A retried write first goes to its old shard, which either has its
response or proves that it was never applied. A change cursor of shard `s` applies to all of its children.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| The children's files | Rewritten | Hard links with a filter or a bitmap of foreign rows. The split would be instant, but every reader, index, log and backup would need the filter, and each child would copy the whole parent when it moves |
| Unit | One table | The whole cluster at once. It needs all locks together, twice the disk, and one write pause for all tables. A restore beside other tables needs counts per table anyway |
| Numbering | `k*s+j` | `s+j*S`, which lets one child stay in place. It needs a stored layout in place of one number |
| Exactly-once retries | Ask the old shard | Copy the sessions to the children. They belong to the shard and not to a table, and would have to be merged with the child's own |
| Snapshots of passes and loads | Split as well | Release them, which ends undo |

## Measured

Three nodes and the client on four shared cores, one run each.

| Table | Shards | Command | Last round |
|---|---|---|---|
| 1 million rows of `703d3f02`, two passes | 6 to 24 | 5.8 s | 110 ms |
| 1 million rows with an index, under SQL transactions | 12 to 36 | 3.9 s | 84 ms |
| 8 million rows, 500 writes/s and 500 reads/s | 6 to 12 | 30 s | 495 ms |

In the first, the export and both rewrite logs were identical afterwards, and the first pass could be undone. In the third, no request failed, the p99 latency was 456 ms and
the highest 1.1 s. The cluster's files grew from 0.96 to 2.5 GB, and were at 1.1 GB a minute later: a parent keeps its old files and all parts until the old store closes.

A pass after growth was compared with one on a cluster of that size: nine nodes on four busy cores, 4 million rows, ten full dry runs after each restart, three restarts
alternately. The means of the last five were 2.14, 2.50 and 2.37 s after growth from three nodes, and 2.63, 2.11 and 2.16 s otherwise.

Under `fault.HistoryMain` at 200 writes/s, real processes on four cores grew from 3 to 30 nodes and 60 shards in 170 s, and shrank to 5 in 120 s, with five kills and two pauses of 5 s.
All promises held, none of 84,265 writes failed, the slowest took 3.9 s, and a table of 1 million rows kept its export. Partitions ran only in the simulator, where 190 seeds
of `--resize` and 240 of `--split` passed.

That run missed a bug that `ResizeProcessTest` found: without a leader of the controller, a new client has only the founding shards, and `cluster status` failed on a replica beyond them.

Later runs are in [the check of resizing](../measurements/resizing-check.md).

## Open

- The rate limit of 16 MB/s per core, and its effect on the requests, are not measured. It covers only segments.
- A new group starts without one initial replica once that has been [rebuilt](../bugs/split-waits-for-dead-node.md). If two of them die just then, the split waits for one.
- Paged reads of logs, decisions and changes do not continue across the commit.
- An aborted split leaves empty tables on the new groups until it is repeated.
- A promoted survivor of the controller that has missed a split refuses the table, which must be dropped and restored.
