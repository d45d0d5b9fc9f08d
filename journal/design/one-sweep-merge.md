# Merging a night's feeds in one sweep

**Problem.** 30 feeds took 146 s on 64 machines, three times their pass. Each load held the table's lock while it read its input, and then
waited for the slowest shard's compaction. Each compaction read a sixth of a percent of every column, rewrote the segments' deltas and
replicated them.

All times below are from a shared machine with a load average of 20 to 100 on 32 cores, so they show proportions only. Unless a row says
otherwise, they are single runs of `bench --nightly --rows 10000000 --seed 9203` on one node with two pinned cores, which merges 510,000 rows.

## Concurrent loads

| Option | Result |
|---|---|
| Keep the lock, and only skip the wait for compaction | 28 to 22 s in an earlier prototype. Thirty clients still read their files one after another, and give up after a minute |
| Several open operations per table | Changes the commit protocol, whose shards fence by one ascending id |
| Send and encode the rows before taking the lock | Chosen. The lock covers the counts, the near-duplicate check and the commit, 80 to 150 ms per load |

The nodes keep an upload under a lease that its client renews, which replaced their polling of the controller. Uploads that each hold the memory
of some shards would deadlock, so a node without room never makes one wait: that load takes the lock first, as before. A row whose size was
accepted because of its stored cells is checked again if the table's version has changed.

## The sweep

`SweepPlan` assigns each change to the first segment that has its key, which can be that of an earlier load in the same sweep. `LayerSweep` then
applies each row's changes in log order. It is the only merge, also for memtables and patches. It emits the record of changes too, which had
joined and compared every load a second time.

Helpers cannot use `Scheduler.runInParallel`, because a merge holds locks and the simulator forbids waiting then. `HelperTasks` waits only for
helpers that have started.

| Step | Merge, night 1 | Night 2 | What the profile showed next |
|---|--:|--:|---|
| 703d3f02 | 24.1 s | | |
| Concurrent loads and one sweep | 22.8 s | | The new near-duplicate check took 6.3 CPU-s under the lock, and false matches of 12-bit hash tags 1.3 |
| Screening through indexes, exact hashes | 16.7 s | 11.3 s | Both returned after a timeout of 4 s, about 2 s before the record of changes was written |

In night 2, of about 19 CPU-s, the benchmark's generator and sender took 2.3, encoding 1.0, the check 1.8, the counts 1.6, the sweep 3.4, writing
deltas 1.0, the record 1.3, the compiler 1.3 and the collector 0.9. Later changes stopped parsing the record twice, and screen no cells of a row
whose key has the inserted keys' format. They have no figure of their own.

`StorageBenchmark` in one run: the sweep and its compaction take 24 to 29 µs per upsert, against 30 to 50 µs with a compaction after each feed.

With three nodes of 1.5 million rows on four cores, 703d3f02 took 12.5 s, and the second
step above 12.0 s in night 1 and 8.5 s in night 2. There, a third of the CPU time is the compiler's, and most of the rest is fixed per load. 

## When to compact

A leader defers compaction while an upload is open, and for 3 s after a backlog of under 2% of the rows, so that commands which run one after
another share a sweep too. At first both counted alike. The early loads' 3 s then outlasted the last load, which returned before its sweep, and
the pass waited for it instead.

## Failures

- The record of changes doubled the memory of a merge on a full disk, and `OverflowLimitTest` failed. Such a merge now omits it, and a reader of
  the record repeats the sweep.
- Checking each near-duplicate candidate by a point read through 60 layers took 2 CPU-s. Screening now tolerates outdated rows, and only a hit
  leads to the exact scan.
- Scanning runs of rows instead of every n-th would touch fewer blocks, but misses a feed that covers one range of the table.
- Comparing a large dictionary for all loads in row order, and keeping the differing values, took 13.5 and 16.6 µs per upsert against 17.6 and
  17.8, and 32.7 against 27.0 in the cold round. That is within this machine's noise, and was left out.

## Removing steps

**The goal of five times is not met.** The first measurement on 64 two-core machines with 640 million rows gave 56 s at `e39ed568`, against 120 s
at `703d3f02`, in one run each on busy hosts. Its timeline had three parts that did not overlap:

| Part | Time | Cause |
|---|--:|---|
| Until the first commit | 22 s | The nodes read the 30 parts in different orders, so each load was the last on some node. The first holder of the lock was then counted at a low priority, behind the uploads |
| 30 commits | 17 s | 0.55 s each, of which counting took 55 to 110 ms of CPU on a median node. Each of nine replicated steps waits for the slowest machine |
| The sweep | 18 s | 6 s on a median node |

The changes below were found in profiles of one node with 10 million rows and two cores (A), of three nodes with 6 million rows on four cores (B),
and of a [dense node](dense-nodes.md) (D). They are single runs on a shared machine, in CPU-seconds unless a row says otherwise. The last five
followed the run on 64 machines.

| Change | Before | After | Where |
|---|--:|--:|---|
| No scan for near duplicates if all keys have one [format](near-duplicates.md#keys-of-one-format) | 1.3 | 0.5 | B |
| The sample's cells are read by column | 1.0 | under 0.3 | B |
| The record of changes uses zstd instead of zlib | 0.9 | under 0.3 | B |
| Each stored column is decoded once in row order, and the differing values are kept | 5.1 | 3.6 | A, the sweep's rows. In `StorageBenchmark`, 13.1 and 13.7 against 11.6 and 10.9 µs |
| A node reads one source per core, in order of arrival | First commit after 2.2 to 2.8 s | 0.8 s | B, warm. The total did not change, because B is bound by its CPU |
| The list of segments is written and replicated before the lock; one waiter at a time proposes to take the lock | 70 ms per commit | 55 ms | B, idle |
| The record is encoded without protobuf's builders | | | No figure of its own |
| No 8 ms pacing of a shard's requests during a load | | | Lost in this machine's noise. It delayed four steps per load |
| A segment's metadata has its key formats | 0.6 | 0 | A. This moves a scan of the keys into the segment's build |
| A Bloom filter of 10 bits per key in each segment | 1.7, and 0.45 in the sweep | 1.2, and under 0.3 | A, counting. It adds 1.25 bytes per row |
| The sweep verifies each stored column when it has read it | | | D read the whole table a second time |
| All nodes read the parts in one order, and a small load is counted at normal priority | | | Needs many machines |

A took 12.9 s and 23.4 CPU-s after the first three changes, and 10.8 s and 19.1 CPU-s after all, against 24.1 s for `703d3f02` on another day.
The rest is flat: the benchmark's generator 2.9, sending 0.9, encoding 1.8, counting 1.2, comparing 2.4, histories 1.5, deltas 0.6, the compiler 1.4
and the collector 1.3. Five times would leave 6.7 CPU-s beside the generator, or 13 µs per upsert, for work that now takes 31.

Wrong guesses:

- That B's baseline was slow. `703d3f02` took 8.9 s there, because a feed of under 8,192 rows per shard starts no compaction. The concurrent loads
  took 12.0 s, and raised the read p99 from 17 to 380 ms with about 90 runnable threads.
- That the order of arrival is the same on all nodes. It is on three, and not on 64.
- That a waiting upload may reserve 4 MiB. Sixty of them filled the pool of a heap of 920 MiB, and the active ones wrote a segment per 4 MiB.

Rejected: returning from the last load before the sweep. It would show as a faster merge, and add the same time to the pass.

## Less work per upsert

A [shared commit](shared-commit.md) and [hedged sweeps](hedged-compaction.md) followed. On A, the merge then took 10.4 and 10.6 s and 18.8 CPU-s, and
allocated 12.9 GB, or 25 kB per upsert. The figures below are from one profile before and one after, in CPU-s.

| Change | Before | After |
|---|--:|--:|
| The benchmark's generator injects errors without strings. This is no gain of the product | 3.5 | 1.6 |
| Histories are read and written without protobuf's objects | 1.3 | 1.2 |
| A small load's blocks are held, and encoded by one task in buffers of the right size | 2.0 | 1.9 |
| The collector, through all three | 1.8 | 1.2 |
| The whole merge | 18.8 | 15.0, in 8.5 s |

The profiler's samples are scaled to the process's CPU time. So the two changes of the product gain little beside the collector's share, although they
address 6 of the 12.9 GB. Wrong guess: that allocating less would halve those steps. The rest is flat: comparing 2.0, the compiler 2.2, counting 1.2
and sending 0.9. A node writes 196 MB for 510,000 upserts, without replicas; `703d3f02` wrote 1.34 GB with them.

**The request p99 is still higher than at `703d3f02`,** whose loads ran one at a time and left cores idle. With one node on two cores, 4 million rows and
250 writes/s, it was 29 and 57 ms against 12, in single runs on a busy machine. A client in a process of its own saw no write above 46 ms, so part of it
is in the benchmark's process, which also runs the 30 loads. Collections pause the node for up to 15 ms, and take a tenth of the merge's time. Counting at
low priority, and at most one encoding task per core, showed no gain with three nodes on four cores (125 to 184 ms before, 217 after). They were kept, because they
bound the runnable threads, but that test says little: see the [wrong guess about sessions](hedged-compaction.md#measured).

Finished loads were suspected to retain 45 MB of heap. A histogram after a night had 36 MB in all, and no object of a load but 60 timers.

## Next

1. A slow machine still encodes and counts the rows of its shards. A follower could receive them instead.
2. Counting verifies the blocks of every match (0.4 CPU-s in A), and the sweep repeats its join.
3. The compiler's time is that of the first night only. The warm-up does not run the sender.
4. Each of 30 `load` commands spends 2 CPU-s on starting its JVM and compiling. For feeds of 10,000 rows that is 28 s on four cores, against 5.2 s
   for one command with the 30 files.
