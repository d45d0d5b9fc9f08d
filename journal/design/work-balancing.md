# Slow and lost machines

[Logical workers](logical-workers.md) have replaced these weighted shares.

## Problem

Every round waits for the slowest worker. On 128 machines the median node was idle for 25 of 52 core-seconds,
and one slow machine took a pass from 33 to 49 s ([scale-runs.md](../measurements/scale-runs.md)). A destroyed machine cost 8 to
9.5 s of silence and the whole attempt. The goals are at most 25% for one machine at a quarter of its speed, and
at most 8 s for a machine lost late in a pass of about 10 s.

## Dividing the work

| Question | Chosen | Not built, and why |
|---|---|---|
| Unit of work | A set of rows of one segment file that are live on both replicas | Ranges of key hashes need no negotiation, but a tenth of a shard then touches all of its pages and dictionaries |
| When | Once, before the scan | Work stealing during the scan. A worker's rows are also its share of every later phase, and the engine addresses them by a fixed index |
| Speed | A probe of 150 ms in each pass, at first; now [busy times](#shares-in-the-retained-index) | |
| The probe's work | zlib, which is native | A Java loop measures the state of the compiler |
| A very slow node | Leaves after the first round | With a small weight it still forwards bundles and handles every round's messages |
| Parts of a patch | Encoded by the reader, sent in one round, concatenated by the primary | Several files per shard would change the commit protocol and the rewrite log |

Followers learn of a commit up to 0.7 s late, which had ruled them out before. A leader now updates them at the
start of the probe, and one that lacks the marker after 300 ms takes no rows.

Single runs at `30b6c3c` with six unpinned nodes on a shared machine, 3 million insurer rows, and nodes slowed by
`SIGSTOP` duty cycles:

| Speeds | Equal shares | Balanced |
|---|--:|--:|
| Equal | 3.4 s | 3.3 s |
| One node at 0.25 | 9.7 s | 3.3 s |
| 0.5 to 1 | 4.4 s | 4.1 s |

Medians and ranges of three alternating runs of `bench/slow_nodes.py` at `c8c4982`, with six nodes pinned to one core each,
1.5 million rows, and a load average of 30 to 60. The first row's passes were still getting faster.

| Speeds | Equal shares | Balanced |
|---|--:|--:|
| Equal | 4.4 s (3.6-5.9) | 4.5 s (4.1-5.4) |
| One node at 0.25 | 10.4 s (8.7-10.8) | 4.2 s (3.9-4.6) |
| 0.5 to 1 | 5.0 s (4.6-5.9) | 5.6 s (5.0-6.0) |

So the gain for one very slow node is clear, and none is shown for ordinary differences. At 250,000 rows per node,
the probe and each worker's fixed costs matter, and a stopped process also delays each of over 100 rounds.

### On 16 separate machines

Two first passes over 160 million rows, which did not get past inference, give only indirect evidence. A node's
real speed is taken as its rows divided by its busy time in the screen. The ratios are calculated from those speeds.

| | Directly after the load | After a restart |
|---|--:|--:|
| Probe, MB/s | 28 to 190 | 72 to 137 |
| Fastest / slowest real speed, without the node that left | 2.3 | 2.2 |
| Slowest node / perfect division: equal shares | 1.51 | 1.83 |
| ... shares by capped speed, as in these runs | 1.44 | 1.26 |
| ... by its power 0.7, as now | 1.37 | 1.37 |
| ... by its square root | 1.32 | 1.49 |
| ... by the uncapped speed to the power 0.7 | 1.31 | 1.32 |

After the load, its files were still being replicated, and the probe exaggerated the differences. The power 0.7
has the better worst case and moves fewer rows, none of which a follower has in its page cache. For the same reason,
weights that promise less than 15% are ignored. Both constants rest on these two runs only.

### Wrong guesses

- A secondary first opened the whole shard. That merged the recent writes into all of its segments, none of them
  cached. Two inspected nodes read 0.9 and 1.3 GB in `open`, which took 2.5 s, and 6 s after a restart. A secondary
  now merges only the segments that it offers. The gain is not yet measured on separate machines.
- The first planner took the shortest chain, so one follower received a leaving node's whole shard. Chains now
  cost more for each task that a worker has already received, which splits the shard between both.
- Moved rows seemed to need prefetching. A cold mapped file was read at 3 GB/s on the development machine, and
  at 1.7 GB/s with `MADV_WILLNEED`.
- The probe counts all CPU time of the process, so that a compaction does not look like a slow machine. An unpinned
  process that was stopped for 75% of the time then measured 0.4 to 0.6 of the median, probably because its other
  threads ran on further cores. The cores are now capped, and the benchmark pins its nodes.

## Losing a machine

A timeout cannot be short, because JVMs pause for seconds, and a false restart costs the attempt. But a paused
process's kernel still accepts TCP connections. Each worker therefore connects to its two neighbors four times a
second, and the coordinator gives a node up when both report six failures in a row. The next attempt reads
followers, because waiting for the elections would take longer than the detection.

One run on six local nodes with 2 million rows, on a shared machine: a node was stopped and its accept queue filled,
so that its kernel dropped connections. The next attempt began 1.7 s later. The pass took 6.4 s instead of 2.4 to 2.7.

**The goal is met only for a loss in about the first 6 s of an attempt, or after the machine has staged its
patches.** By extrapolation, a loss after 9 s of a 10 s pass adds 11 s.

| Remedy, not built | Estimate |
|---|---|
| Replay the lost worker from retained messages | Each node keeps 270 MB. The replacement must send the same bits, but row indexes and the order of a parallel scan differ between replicas. One worker's replay takes its whole busy time, about 6 s |
| A checkpoint after the screen | Its logical result is the violating keys. Finding their rows again is an incremental pass at 1% dirty rows, which is no cheaper than a full one |
| A checkpoint after each iteration of the decision engine | The one that could meet the goal: a restart repeats the screen, the count and the models, about 55% of a pass, so about 7 s. It needs `ChangeLog`, `RewriteStates`, the contested groups and the first iteration's `ErrorCounts`, by primary key, on a second replica. Every pass would pay for encoding and shipping a second patch, about 0.5 s |

## Faults found in review

Each was reproduced by a test before its fix.

| Fault | Fix |
|---|---|
| TCP probes use no relay, so a live node with broken links to both neighbors cost every pass an attempt | After an unanswered probe, the neighbor also makes a call. A confirmation by the coordinator would delay every detection |
| A worker ended, and its node died before repeating a lost message. Nothing polled it, so the pass waited for its timeout | Every 10 s, a worker pings the senders that it awaits. Polling ended workers would restart passes that need nothing from them |
| A repeated chunk was reserved again in the job's memory account | Duplicates are discarded first |
| A worker with more keys, but no moved rows, aborted the pass when it ran out of memory | It also causes an attempt with equal shares |

## On 64 machines

Alternating full passes over a repaired table at `372257a`, on warm nodes: 22.3 and 20.6 s balanced, 22.5 and 27.0 s with equal shares.

Wrong guess: first passes directly after the load had screens of 31 and 42 s, against 18 s with equal shares later, so balancing
seemed to do harm. That comparison was never made under equal conditions. The probe ranged from 25 to 159 after the load, and four
nodes left that pass. Their code was then uncompiled in the nightly pass, in which they used two to three times the others' compiler time.

## Shares in the retained index

With equal shares, the slowest node of the nightly inference was busy for 22.2 s on 64 machines and 33.8 s on 400, and the mean node for 11.6 and 13.6 s.

| Question | Chosen | Not built, and why |
|---|---|---|
| When | At the build. A secondary's rows are fixed by file name and row number | At the start of the pass. The index resolves keys to its holder's rows, so every address would need a further hop to the row's reader, and the owners of keys could still not change |
| Agreement on rows | The primary intersects the requested bitmaps with its live rows | Ranges under a hash of the deleted rows. One row that only one replica's merge has moved would return a whole segment to the primary, and cost the index |
| Speed | Share per busy second, kept by each node | A table at the controller, which a change of leader loses and which does not know of restarts |
| Fixed costs | Ignored: a node with a smaller share then measures as slower, until the busy times are equal or it leaves | A model of each phase |
| A changed speed | The periodic check rebuilds, sooner the larger the loss | Rebuilding at a fixed ratio. The maximum over 400 noisy estimates would do so every minute |
| Uncompiled code | Half the share until the process has run a pass | Keeping a very slow node in the first pass |

With exact speeds from 0.4 to 1 on 400 workers, the planned maximum is 1.07 times the mean and 1.10 times a perfect division.

Single runs of `bench/slow_nodes.py` with six nodes of one core and 7.2 million rows, at a load average of 30 to 100, before and at `a49c3d3`:

| Speeds | | First pass | Nightly pass | Its inference: mean and maximum busy time |
|---|---|--:|--:|--:|
| 0.4 to 1 | Equal shares in the index | 31.5 s | 34.1 s | 7.2, 20.8 s |
| | Balanced | 79.0 s | 14.5 s | 4.6, 5.7 s |
| One at 0.25 | Equal shares in the index, and so a full pass | 20.2 s | 8.6 s | 2.5, 2.7 s |
| | Balanced | 192.9 s | 13.5 s | 4.4, 4.9 s |

The last two nightly passes show no gain: at this size a screen takes 2 s, and the same inference on the same five nodes differed by more than that.

Both slow first passes kept a node that should have left, and corrected two wrong guesses:

- A node's speed in a pass is not proportional to its CPU. One that probed at 0.46 ran at 0.11, and one at a quarter of a core at 0.04,
  because requests and the compiler have priority. The limit for leaving rose from 0.4 to 0.5.
- The higher of two probes seemed safe against stalls. But it rated the node with a quarter of a core at 0.8. Too high an estimate costs
  minutes and too low a one a few percent, so a first job takes the median of three.

Restarting an attempt that has a straggler is untried. Every round could carry the busy times, and a restart at a ratio of 3 repeats at most
half of the time already lost. On an index it would cost a screen.

### The index and a lost machine

The goal of 15 s for a machine lost late in the nightly pass is not met: the next attempt screens all rows, which alone adds 12 s or more.

| Remedy, not built | Obstacle |
|---|---|
| Rebuild the lost key range | Cheap: each holder's entries are sorted by owner, so it rehashes a 400th of them |
| Rebuild the lost rows' entries | Every owner refers to them by index, and they are representatives of other workers' duplicates, so all owned partitions change |
| Treat the lost rows as inserts | 350 million tuples at 2 µs |
| Copy each part to a neighbor | 750 MB per node and build. No other node has all of a worker's shards, so there would be one worker per shard, and each follower would have to pin equal row numbers |

## What predicts a node's speed

One run on 64 machines at `c2dae0b`. The regressions are of logarithms, over the 60 nodes with complete logs.

| Predictor | Speed in | Slope | Correlation |
|---|---|--:|--:|
| The probe | The first pass | 0.19 | 0.39 |
| The probe | The nightly pass | 0.44 | 0.46 |
| The first pass | The nightly pass | 0.62 | 0.46 |
| The index build | The nightly pass | 0.54 | 0.34 |
| The mean of both jobs | The nightly pass | 0.78 | 0.47 |

These slopes suggest a power of 0.4 for the probe. It stays 0.7, because 0.4 no longer evens out machines that really differ twofold (`WorkPlanTest`).
A lower weight for builds was dropped, because the mean predicts as well as the pass.

The nightly pass took 20.8 s. The median node was busy for 8.4 s, and the slowest workers of its rounds for 17.5 s together. One node was the slowest in most
long rounds: it had measured 1.16 and 1.28, probed normally when the pass began, and then ran at 0.52. It was busy for 17.0 s, and the next
node for 10.8 s. **No division that is fixed before a pass can prevent that.** The untried remedy is to move the search of disputed rows, which is the
longest step, to idle workers during the pass.

Two events could cost a large cluster its index, and so add a screen. Both were found by reading the code.

- Two slow probes on any one node. The slowdown must now last for a second. The usual probe of an indexed pass fell from 150 to 40 ms.
- A node that lost its elections during the merge had no worker, because a busy shard does not return to its preferred leader. It now repeats its share.

The first pass waited 4.2 s in its first round, probably for the index build that it had cancelled. The build's sorting and grouping now check for
cancellation. A cancelled job still verifies the blocks that it has read; skipping that needs a proof that no cache keeps data from them.

## A slow or killed node in the nightly pass

Single simultaneous runs of `bench/slow_nodes.py --nodes 5 --cores 1 --rows 4500000 --memory 1200m --seed 91` at `99920db`, at a load average
of about 26. All passed the benchmark's checks.

| Case | Nightly pass | Plan |
|---|--:|---|
| Equal speeds | 5.3 s | Indexed |
| One node at 0.25 since before the load | 6.2 s | Indexed |
| One node killed after 3.3 s, during inference | 10.3 s | Full, in the second attempt |

A killed process is detected at once, and this screen takes only 2.7 s. With 10 million rows per machine, an index build takes 12 to 25 s, so by
extrapolation a late loss adds 25 to 45 s. A partial rebuild alone would not meet the goal of 15 s either, while the repeated pass takes over 13 s.
