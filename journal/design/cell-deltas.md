# Cell deltas, indexes and one compaction per shard

## Problem

After a nightly merge, `open` and `commit` took 10 to 18 s of a 52 s pass. 0.2.0 rebuilt all 65 cells of each
changed row: once for every snapshot, and again in each replica's compaction. A snapshot under writes rebuilt
every row since the last compaction.

## Design

| Decision | Rejected | Why |
|---|---|---|
| A delta's values get new dictionary codes, so a value can have several | Looking each value up in the segment's dictionary | It needs a hash index on all 65 columns, or a dictionary scan for each snapshot, by estimate 3 s per node. Only `verify` had concluded inequality from codes. |
| | Changed rows as a second batch of views | With errors in every column, that rebuilds the rows again. |
| Each overlay is merged once, onto the merge below it | Passing each key through all overlays | That took 30 probes per key after 30 loads, and shared nothing between snapshots. |
| An upsert is compared cell by cell, a column at a time | Comparing the stored row hashes | Every upsert changes its timestamp, half have only some columns, and a collision would lose a write. |
| Index files beside the segments | Indexes inside them | Rules come after the load, and old segments exist. |
| A column is indexed up to 32 rows per value | Up to 512 | 52 against 74 bytes per insurer row, on a table of 183. |
| The leader compacts; two log commands install the result | Each replica compacts | A third of the CPU, and equal segments for followers that scan. Replicas seal memtables at different positions, so the first command must fix the input. |

## Measured

`StorageBenchmark DIR 2000000 4000000000 0` on an idle 32-core machine, `ca6d25b` and `6a73696` alternately,
three runs each. CPU time of one thread, as the range over the second and third round of all runs. The first
round, with cold code, took up to twice as long for feeds and up to five times for writes.

| Step | Before | After | Change that causes it |
|---|---|---|---|
| Snapshot after 25 more writes | 50 to 56 ms | 0.37 to 0.77 ms | Merges are reused |
| Generate and write 30 feeds, per upsert | 27 to 31 µs | 5.7 to 6.6 µs | Small segments train no symbol tables |
| Merge them, per upsert | 12.7 to 15.8 µs | 11.0 to 13.0 µs | Deltas, but now with a comparison of every cell |
| Then compact, per upsert | 17 to 20 µs, on 3 replicas | 1.4 to 1.7 µs, on 1 | Reuse; one compaction |
| Merge a patch, per rewrite | 8.6 to 9.1 µs | 2.5 to 4.1 µs | Deltas |
| Merge and compact it, per rewrite | 18 to 28 µs, on 3 replicas | 2.7 to 3.6 µs, on 1 | Deltas; one compaction |
| Read 65 columns | 25 to 30 µs | 13 to 16 µs | One loop per cache miss |
| Read 2 columns | 1.6 to 2.2 µs | 1.8 to 2.6 µs | |
| Write | 0.3 to 0.4 µs | 1.0 to 2.3 µs | A cost of history; the loop is barely compiled |
| Generate and load, per row (first round) | 6.7, 7.0, 9.8 µs | 6.2, 6.5, 6.9 µs | See below |
| Index, per row (first round) | | 0.55 to 0.75 µs | |

Summed over three replicas, an upsert fell from about 97 to 19 µs, without the transfer of its files.

On a cluster the fixed costs weigh more. Four nodes of two cores with a million rows, `ca6d25b` against
`e64c7d9`, three alternating runs; each row is five CSV loads that upsert 5%, in the nodes' CPU seconds:

| | Before | After |
|---|---|---|
| Whole rows: loads and compaction | 7.8, 8.8, 9.2 | 4.5, 5.5, 5.3 |
| The full dry run after those, which is the first pass | 25.5, 29.0, 30.2 | 44.9, 52.7, 52.9 |
| 28 columns: loads and compaction | 17.1, 16.6, 14.9 | 4.8, 5.4, 5.0 |
| The full dry run after those | 16.5, 14.1, 12.6 | 16.6, 18.9, 17.5 |

So the total with the second pass was 0.64 to 0.82 of the old one, and with the first 1.5 times it, not the half
that we aimed for. The pass's inference had become three times slower. Compilation is 2 to 5 s of each load figure.

**Roofline of the merge.** A sparse upsert needs about 2.5 cache misses in each of 47 columns on average. With
ten misses in flight at 300 ns, that is 3.5 µs, against 12. In the profile, comparing is 47%, applying changes
21%, combining deltas 16% and the key join 8%. Comparing all pending loads in one sweep would make the accesses
denser, but only if the merge waited for the pass. It was not tried.

**Latency.** Appends to a small file were fsynced while another thread wrote files of 96 MB. Their p99 was 38 to
46 ms with one fsync per large file, and 3.5 to 4.5 ms with one every 8 MB (a script, three alternating runs).
Storage files are now fsynced as they grow.

**Page cache.** On machines of 8 GiB a node held 7.0 GB of files beside 3.4 GB of cache, and two thirds of them
were followers'. Followers now drop large files from the cache. That makes a failover and a follower's scan read
from the disk. The effect on a pass was not measured.

## Misses

- **Loading in half the time.** Looking up a batch without branches, and copying short cells as three words,
  took a segment from 6.4 to between 4.0 and 5.6 µs per row on a busy machine, but gains under a tenth on an idle
  one. Interning is still half of the encoding, mostly cache misses in the tables of the large columns, and symbol
  compression a third. Encoding 256 strings in lockstep without branches should have hidden that loop's latency.
  It was 60% slower on the busy machine, and was dropped. Untried: keeping symbol tables between segments (7% of
  the encoding), sizing the column buffers at once (11% of a node's CPU during its first segment), and not
  deduplicating nearly unique columns.
- **Twice the point reads.** Before the change, storage was 22% of a node's CPU under saturating reads through the
  Java client, and 6% through SQL. System calls and thread handoffs take most of the rest.

## Known costs

- A segment is rewritten once its deltas reach 1% of the heap, which at the insurer's write rate takes, by
  estimate, a day or two. Its rows then land in segments of at most 131,072 rows, which makes key and index probes
  four times as many. The limit could rise, now that only leaders compact.
- After 150 rounds of 4,000 writes and 8,300 rewrites, a table of 500,000 rows referenced 290 to 480 bytes per row,
  with its indexes and three retained snapshots.
