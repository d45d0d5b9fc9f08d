# Online backup and restore

## Problem

The only complete backup needed every node stopped. An export lost the histories and the exceptions, and was no consistent cut: one held a
client's write 489 but lacked 22 earlier ones, because each shard is scanned at another moment.

## The cut

| Option | Result |
|---|---|
| A marker on each shard, as for a pass | Not a cut: a write after shard A's marker can precede one before shard B's |
| Pause writes | A cut, at the price of an outage as long as the slowest shard's round trip |
| **A checkpoint when each shard applies the decision of a two-phase commit** | Chosen |

A prepared shard asks the controller before each write. So a write in the cut arrived before the decision, and any write that was acknowledged before
it was sent is in the cut too. The operation keeps the table's version, because raising it would invalidate dry runs and transactions.

Each replica keeps the checkpoint only in memory. Storing it in the shard's own checkpoint would have made that depend on one more flush, and a lost cut
costs little: the job takes another, and the uploaded files are reused. The controller releases cuts through the retention message.

## Objects

| Option | Result |
|---|---|
| Keys by SHA-256 | Every increment must hash every file, or each node needs a durable cache of hashes |
| Checksums in the previous manifest | A retry after a failed backup uploads everything again |
| **Keys by file name, and a trailer with the SHA-256 of the key and the content** | Chosen |

File names are random and identify the same bytes for ever, so an increment needs one size request per file and no state. The trailer is computed while
streaming, and is withheld if the file's own CRCs fail afterwards. The cost is that a stored object which has decayed at its full size is reused; `backups --verify` finds it.

Each cluster has its own directory. A restored cluster has the same file names as its original, and could otherwise reuse an object that the original's expiry
deletes. Within a cluster, expiry is part of the one running job. Two copies of one stopped cluster share its id, and must not expire the same location.

S3 credentials of the client stay out of the Raft log. Each poll carries them, so a new leader gets them again.

## Restore

Histories hold log positions, operation ids and logical times, which later ones must exceed. Rewriting the files would cost a full compaction, so each
shard and the catalog add an offset to their Raft positions. The row hash seed includes a secret of the cluster; the restore chooses the public part so that the stored
hashes stay usable.

Shards cannot be merged, because positions of different shards are not comparable. So a table keeps the shard count of its backup; see [below](#a-running-cluster-takes-the-shard-count).

**Mistake.** The restored table first got a new creation position. The controller takes archived passes before that position for those of a dropped table, so
`reject` of an old pass failed. A test that compares five operations on the original and on the copy found it.

## Measurements

Three local nodes with 1.5 GB of heap, 1.5 million rows of the insurer table (seed 90210), on a shared 32-core machine with a load average of 50 to 65. The
directory and SeaweedFS 4.18 were on the nodes' own disk, and all files were cached. Single runs.

| Backup | Size, MB | New, MB | Share |
|---|--:|--:|--:|
| After the first pass | 273.7 | 273.7 | |
| After night 1 | 289.9 | 16.5 | 6% |
| After night 2 | 312.7 | 26.5 | 8% |
| After night 3 | 359.2 | 51.6 | 14% |

The increments grow with the deltas that compaction combines. A night that rewrites segments will exceed a fifth; none of these did.

| 400 MB | Seconds | MB/s per node |
|---|--:|--:|
| Backup to SeaweedFS, three runs | 17.09, 1.54, 1.71 | 8, 87, 78 |
| An increment without changes | 0.42 | |
| Restore from SeaweedFS into a new cluster, with three replicas | 3.28 | 41 |

The first run stood still for 10 s, directly after SeaweedFS had started; the cause was not examined. One server on the same machine served all three
nodes, so the goal of 100 MB/s per node is not shown for S3.

For latency, a client sent 500 reads and 500 writes per second, open-loop and with skewed keys, in alternating windows of 12 s. In every second window full backups
to a directory ran 57 to 66% of the time, and were deleted in between.

| Round | p99 idle, ms | p99 with backups, ms | Ratio | MB/s per node |
|--:|--:|--:|--:|--:|
| 1 | 42.2 | 64.8 | 1.5 | 118 |
| 2 | 18.7 | 42.8 | 2.3 | 271 |
| 3 | 37.0 | 41.8 | 1.1 | 152 |

## A restored table keeps its shard count

At first an empty cluster took the backup's count, up or down, and a cluster with tables refused another count. Since each table has
[its own count](splitting.md), a restore only adds groups if the cluster has too few, and the usual split then brings the table up to the cluster's count.

## Open

- Measure on separate, idle machines, with files larger than the memory. An upload reads cold files through the page cache, and is not throttled.
- Only the leader downloads, and its followers copy from it. Each replica could read the store itself.
- The retained index is in no checkpoint, so a restored table must build it again.
- A directory keeps the hidden temporary file of a killed upload.
