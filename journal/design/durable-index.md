# A retained index that survives its process

## Problem

The index lived in deleted scratch files, and referred to the open segments of each shard's store. Any restart or restored replica made
the next pass screen all rows. A lost machine did the same, and so did larger feeds on narrow tables.

## Restarts

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The indexed rows | Hard links in the index's own directory, and a copy of the merged overlays | References in the store's manifest need a log command per build, and end with a restored replica. Indexing only the compacted base needs no copy, but a table whose overlays are never due would have no current index |
| A file that a compaction deletes before it is linked | Copied from its mapping | Failing the build. By estimate, some of 800 shards compact in any second |
| Pairing segments | By file name | Sharing the store's open objects saves a second verification of each column, but ties the index to that store again |
| The arrays | Copied from the scratch files into one file, which is read in place | Keeping the scratch files saves the copy, but they also hold the sort's records, and syncing 750 MB of mapped pages at once would stall the Raft logs |
| The old index | Deleted before the new file is written | Keeping it makes three copies on disks that are already tight |
| A worker that is absent at a check | Awaited for three minutes | Rebuilding at once, as before, discards the index whenever a restart meets the check of each minute |

The first dry run after a restart of both nodes, on 3 million insurer rows with 1% dirty. Three runs of each, one version after the other, at a
load average of 45 to 70 on 32 cores. The code is cold in all of them.

| Seconds | Plan | Screen | Count | Whole pass |
|---|---|--:|--:|--:|
| `703d3f02` | full | 3.3, 4.6, 5.1 | 0.7, 0.7, 1.5 | 10.6, 13.7, 17.0 |
| `2e714de6` | indexed | 0.5, 1.1, 0.5 | 0.5, 0.8, 0.4 | 6.1, 10.9, 6.2 |

The later version also has other changes to the inference, so only the first two columns are this change's. The build took 3.7 s against 2.7 s, once each,
and its file has 90 bytes per row. That time is outside the pass and the night.

The links keep overwritten values until the next build, which a quiet table may never need. A purge of a row must therefore delete the index.

## Larger feeds

The planner compared 2 µs per changed tuple with 16 ns per row and determinant. The second figure is the scan alone, and a full count must
also load the violating groups. CPU milliseconds up to the end of the first count, for 1.5 million rows on two workers in one process. Feeds send 5% of the rows,
with as many errors as feeds of 8% have, or with an error in every row. Each cell has three alternating runs.

| Table | Feed rows with an error | Estimated update ÷ screen | Indexed | Full | Plan before; after |
|---|--:|--:|--:|--:|---|
| `insurer` | 43% | 0.7 | 359 to 446 | 1,748 to 1,890 | indexed; indexed |
| `insurer` | 99% | 0.9 | 419 to 509 | 1,829 to 2,332 | indexed; indexed |
| `claims` | 43% | 0.6 | 256 to 535 | 1,830 to 2,385 | indexed; indexed |
| `logistics` | 43% | 1.8 | 291 to 565 | 673 to 1,113 | **full; indexed** |
| `random` | 43% | 3.6 | 525 to 868 | 1,273 to 2,452 | **full; indexed** |
| `random` | 99% | 10.4 | 1,531 to 8,682 | 2,793 to 3,989 | full; full |

The limit is now a ratio of 4. Nine nights of `bench --nightly --workload logistics` on 1.6 million rows all used the index.

## The count's CPU time

Milliseconds of a warm indexed pass of 4,540 in all, for 3 million insurer rows on two workers in one process.

| Step | CPU |
|---|--:|
| The difference and its checksums | 100 |
| Decoding and sampling the changed rows | 143 |
| Sending their tuples, and reading the stored ones | 225 |
| Applying, loading, summarizing and selecting at the resolvers | 471 |
| Sending the rewrites | 118 |
| Testing for retracted values, without its count | 77 |

No method has over 4% of this, so nothing was changed. Computing the difference during the merge would move 2% of the pass, and the count
depends on the last feed. About 100,000 of a worker's 158,000 changed tuples are, by estimate, those of the 0.2% of rows that are inserted or
move to another entity, because each changes every grouping. The next gain is there: send such a row once, to the owner of its closure's key.
If that has an equal tuple, the row cannot add a violation, and its other groups need its count only when they are loaded.
A [later estimate](../measurements/cpu-per-dirty-row.md#the-serial-steps-of-a-real-pass) puts that gain at only 3% of the pass.

## A lost machine

The next attempt still screened all rows. A variant of the last design [was built later](logical-workers.md). All figures are estimates for 10 million rows per machine.

| Design | Judgement |
|---|---|
| Replay the holders' stored streams to new owners | Saves the survivors' scans. But the lost rows need a quarter to half of a screen on their other replicas, and new representatives repeat the second level |
| Load by broadcast every key whose addresses lead to the lost worker | The extra probes are about one worker's load at any size. The lost candidates, the recheck's checksum, routes and split keys each need a second path |
| A directory from keys to shards, without addresses or counts | It never needs a rollback, and survives moves and splits. But each changed group must read all of its rows, which costs 4.6 CPU-seconds per 100,000 cells on one worker |
| **One worker per shard, whose directory is copied to the shard's followers** | The most promising. A loss gives two neighbors one more worker each, and rebuilds nothing. It costs 90 bytes per row and copy |

The last needs these steps:

1. Several workers on one node, behind one exchange and one memory budget.
2. Shares of whole shards. Stolen searches must then do what the weighted shares do now.
3. After a build, the followers fetch `index`, the lists and the merged overlays. They link the segments, which have the same names on all replicas.
4. The coordinator assigns a lost shard to a follower that has its part.

A moved shard would take its part along. After a split, both children must stay with the parent's worker until the next build.

Determinants with a `prefer` time are still screened in every pass. Their maximum would have to be read again from the rows that remain in a variant.

## Checks

Eight minutes of passes on three nodes with 2.5 million rows, under writes, loads, kills and two restarts of all nodes, left no violation and no error in
the logs. Zeroing 1% of the pages of a mapped `index` cost each of eight dry runs one attempt.

## Saving stalled the writes

On 64 machines, writes waited up to 6.7 s during the index build, and reads at most 0.3 s. All nodes leave the build's last round together, and then wrote about 500 MB each at up to 500 MB/s. The fsync after
every 6 MiB bounds a node's own dirty pages, but not those of storage that the machines share. One machine's disk then completed about 4 MB/s for 7 s, with a request outstanding throughout, and seven others stalled for about 1 to 2 s.

A worker now pauses after each fsync for four times as long as that batch took, up to 2 s. A fixed rate was rejected, because it would be too high for a stalled disk. The save takes five times as long, which is
about 4 s more in a build of 50 s, by arithmetic. **Its effect on the stall is not measured.** The save later proved to take 13 to 21 s, and [the pauses have changed](index-build-time.md).
