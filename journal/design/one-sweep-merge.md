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

**The goal of five times is not met on small clusters.** With three nodes of 1.5 million rows on four cores, 703d3f02 took 12.5 s, and the second
step above 12.0 s in night 1 and 8.5 s in night 2. There, a third of the CPU time is the compiler's, and most of the rest is fixed per load. The
gain should be largest where the slowest of many machines ends each of 30 compactions. That has not been measured.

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

## Next

1. Measure on many machines, with `--concurrent-feeds 1` too.
2. Warm up the code of uploads, counts and screening, which costs night 1 about 4 CPU-s of compilation.
3. Commit several uploaded loads in one operation. Each takes five controller records and four steps on every shard.
4. The counts and the sweep join the same keys, and probe every segment. Key ranges or a filter per segment would serve dense nodes.
5. A rewritten segment has at most 131,072 rows, so a dense shard gets four times as many segments over time.
