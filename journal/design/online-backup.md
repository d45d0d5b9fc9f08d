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

Shards cannot be merged, because positions of different shards are not comparable. So a table keeps the shard count of its backup; see [below](#a-restored-table-keeps-its-shard-count).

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

### A later measurement showed that the latency goal was missed

Those idle values were dominated by the machine's load. With `bench backup --rate 500`, on four cores of its own, the p99 rose tenfold. Three nodes held 1.5 million rows (seed 48213) after five nights, and
wrote 370 MB to a directory on their own disk. The variants alternated; each cell has the three runs' p99 in ms, idle and then during the backup.

| Variant | MB/s per node | Reads | Writes |
|---|--:|---|---|
| Unlimited, with an fsync per 16 MiB | 242 to 263 | 4.3, 4.9, 3.3; 40, 68, 52 | 9.2, 189, 8.5; 87, 81, 90 |
| 128 MB/s per node | 113 to 119 | 3.6, 1.2, 1.2; 12, 6.5, 7.1 | 19, 12, 6.5; 103, 58, 69 |
| **And an fsync per MiB** | 123 to 124 | 1.4, 1.3, 3.3; 9.4, 5.2, 7.4 | 9.0, 3.8, 5.7; 13, 9.2, 12 |

The limit helps the reads, and the small fsyncs help the writes, whose own fsync queues behind the backup's. One or two files at a time in place of eight made no difference above the noise. The backup takes 1.4 CPU-seconds
of the 12 that the cores have meanwhile, so the rest is probably the shared disk. The goal of a doubled p99 is still missed: the factors are 2.2 to 6.7 for reads, and 1.5 to 2.4 for writes.

With SeaweedFS on the same cores, three nodes reached only 34 to 43 MB/s each, because the server took 4.9 CPU-seconds per backup, and the nodes 3.5. One node reached 105 to 110 MB/s, with a read p99 of 9 to 16 ms against 0.8.
**Wrong guess:** the server takes the requests' cores. At idle priority it left 8 to 12 ms. The upload allocates about three times its bytes, most of them in `readNBytes` and the SDK's chunked encoding, and caused 13 collections of 2 to 7 ms in 3 s.

### The short windows measured the cut

Those backups last 1 to 1.5 s, so their p99 is the five to eight slowest requests. A timeline showed that they are mostly those of the cut, which delays about 20 requests by up to 27 ms, once per table.
Five such backups of three nodes had a read p99 of 6.7 to 15.3 ms against 4.7 to 5.8 (once 65) when idle. Reads now pass the cut without asking the controller, and its requests are not paced. That change has no figure of its own.

The next runs have one node on two cores with 1.3 GB, 1,000 requests/s from another core, and a machine load of 40 to 170. Each cell has the p99 in ms of the 8 s before, and then of the backup.

| Store | MB/s | Reads | Writes |
|---|--:|---|---|
| Directory, the process's first backup | 119 | 3.9; 9.2 | 7.0; 16.3 |
| Directory | 127 | 7.7; 6.1, and 5.5; 6.5, and 5.2; 10.0 | 28.9; 10.2, and 9.7; 9.2, and 11.9; 21.2 |
| SeaweedFS on one core, the first | 81 | 1.9; 19.5 | 5.2; 23.0 |
| SeaweedFS on one core | 76 to 81 | 2.9; 3.9, and 4.2; 5.2, and 3.0; 3.2 | 4.4; 6.4, and 5.2; 15.1, and 5.1; 191 |
| SeaweedFS on two, one of them the client's | 104 to 117 | 4.5; 6.0, and 1.4; 6.1, and 0.7; 6.0 | 12.4; 52, and 5.2; 38, and 3.9; 40 |
| The same before the change below | 95 to 104 | 5.3; 6.2, and 4.2; 7.4, and 3.5; 5.8 | 6.5; 9.5, and 5.3; 10.0, and 6.7; 125 |

A warm backup to a directory stays within twice the idle p99, which the machine's load had raised. For S3 the goal is not shown. The store shares the client's core and the node's disk, and
only writes have the long delays, so they probably wait for its dirty pages. That needs a remote store.

Reusing the part buffers and turning off the chunked encoding were measured together, by uploads of 105 MB on one thread, three times each: 199 MB allocated and 445 to 532 ms of CPU before, and 2.8 MB
and 316 to 349 ms after. The table shows no gain in latency above the noise.

The increments after five nights were 4, 6, 6, 8 and 7%. On 400,000 rows they stayed between 4 and 12% for 15 nights. How many segments those nights rewrote was not counted.

Five processes took four backups under four SQL writers and a pass every second, and one node was killed during each command, three times the controller's leader. Each backup was restored on 3 and on 9 nodes. Every writer's
rows were a prefix without gaps that included all writes acknowledged before the command, and a pass then left no violation.

### The first backup paid for a full collection

**Wrong guess:** a node's first backup is slow for requests because its code is not compiled. A safepoint log showed a full collection of 135 to 160 ms. Loading the AWS SDK crosses the JVM's metaspace
threshold of 21 MB. G1 normally answers that with a concurrent cycle, but since `f729c4ac` turned off class unloading in those cycles, it stops the process. Any code that loads classes late could cause it, and
[on separate machines](../measurements/backup-on-machines.md) a load and the warm-up did. A node unloads no classes, so its threshold is now 1 GiB.

To separate the store's share, the store's data and the node's were on tmpfs. One node had two cores and 1.3 GB (seed 73519), and the store shared two others with the client. The machine's load was 70 to 100, and the builds ran
in the order new, old, new. Each cell has the p99 in ms of the 5 s before, and then of the backup.

| Backup | Build | MB/s | Reads | Writes |
|---|---|--:|---|---|
| First, to S3 | `89c09be8` | 96 | 8.0; 82.5 | 8.9; 92.9 |
| | With the threshold and the yields | 92, 80 | 9.1; 10.9, and 9.2; 11.9 | 9.4; 12.4, and 10.2; 13.8 |
| | With only the yields, and one core for the store | 86 | 7.2; 30.5 | 7.3; 30.6 |
| Second, to S3 | `89c09be8` | 105 | 9.4; 9.2 | 11.6; 9.6 |
| | With both | 105, 106 | 7.6; 8.6, and 6.0; 9.3 | 8.1; 9.4, and 6.9; 10.2 |
| To a directory on disk | `89c09be8` | 121 | 7.5; 7.2 | 7.9; 8.0 |
| | With both | 121, 121 | 8.7; 6.1, and 8.7; 6.3 | 9.3; 6.9, and 8.6; 7.4 |

The writes' earlier factor of 4 to 10 did not recur without a shared disk. Both the store and the node left that disk, so this does not show whose writes waited.

### A nice value does not preempt

A waking thread can wait for the running one's time slice, up to a tick of 4 ms, and the SDK hashes and sends 8 MiB without blocking. `perf sched` counted the waits of over 1 ms that request threads spent behind an upload.
Unlike the p99, that count does not depend on the machine's other users.

| Variant | Waits per second | |
|---|--:|---|
| Nice value 10 | 9.7 | |
| **And a yield per 64 KiB** | 1.8, 2.3 | Chosen. The p99 above is too noisy to show it |
| And pacing at the socket, not at the file | 0.9, 0.6 | 82 MB/s against 86 to 98, and it needs a wrapper of the HTTP client |
| `SCHED_IDLE` | | Not tried: another process could starve a thread that a safepoint waits for |

A yield gives up the rest of the slice, so a backup is slower beside work that fills the cores. Beside the warm-up it reached 45 to 74 MB/s.

### Rejected: larger socket writes

An upload takes 35% of its CPU time for SHA-256, half of it in the SDK's signature over HTTP, and 25% for socket writes. The SDK copies through a fixed buffer of 4 KiB. A wrapper that opened the connection itself and wrote
120 KB at a time cut the writes from 322,000 to 12,000. Alternating backups took 6.59, 6.28 and 5.70 CPU-seconds against 7.08, 6.82 and 6.58, and the same wall time.

That wrapper loses the SDK's proxy settings. It must also drop `Expect: 100-continue`, because a second `getOutputStream` waits 5 s for another such response: the first version took 134 s instead of 15.
On loopback the gain does not pay for either. A network with a high cost per packet may decide otherwise.

## A restored table keeps its shard count

At first the count had to be set in `cluster.properties`. The next version (`76e6801b`) changed the count of a cluster without tables in both directions, and changed it back after a failure. Splits then gave each table [a count of its own](splitting.md), so a
restore now only adds shards, also beside other tables. That cannot be undone, so the nodes first verify the backup in parallel. It reads the backup twice, but only in this case.

## A test that had been weakened

`OnlineBackupTest` had stopped comparing the order of log lines, supposedly because it depends on compactions. It depends only on the shard count, because a log is read shard by shard. The test now groups
both sides by the larger count, and compares them in order. Its restore on five nodes, which had become three, is back, with a backup of 12 shards so that the count still has to change.

A second review found two gaps. Grouping both sides hid a restored log in the wrong shard order, so only the original's is grouped now. The backup of 8 shards on five nodes, which changes no count, is back
with a power loss during its transfer, and each case asserts the resulting counts.

## Open

- [Separate machines](../measurements/backup-on-machines.md) narrowly miss both goals. Files larger than the memory have not been measured. An upload reads cold files through the page cache.
- The limit of 128 MB/s is the same for every node size.
- Only the leader downloads, and its followers copy from it. Each replica could read the store itself.
- The retained index is in no checkpoint, so a restored table must build it again.
- A directory keeps the hidden temporary file of a killed upload.
