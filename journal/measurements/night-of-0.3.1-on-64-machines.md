# The night of 0.3.1 on 64 machines

## Question

1. Where does the time of a night go, on the code that has the bug fixes of 0.3.1?
2. What do the speed changes gain there, beside 0.3.0 on the same machines?

One machine cannot answer this: its nodes have equal speeds and no network, and its nightly pass has no tail. 64 is the size of the earlier figures and of the goal.

## Method

That of the [benchmark page](../../docs/benchmarks.md#method) with 640 million rows, 3,200 writes/s, `--seed 64107 --warmup-time 30s` and several nights. Every node wrote its trace and ran `bench/sample_machine.py`.
Four nodes also ran async-profiler at 100 samples per CPU-second. The columns and the limit of 2.1 s are counted as [on 400 machines](time-on-400-machines.md).

## Before the speed changes

One run of `3d878d91` with `--skip-checks`, which cost 30 core-hours. The load took 135 s and the first pass 67 s. The two nights had merges of 34.0 and 33.9 s, passes of 26.1 and 28.2 s, and compactions of 2.4 s.
This is the second pass:

| Step | Rounds | Half, s | 90%, s | Last, s | Until the release, s | Computing | Compiler and collector | Sending | Requests | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.1 | 0.3 | 0.4 | 11% | 4% | 10% | 3% | 3% | 68% |
| Difference | 2 | 0.9 | 1.1 | 2.3 | 2.4 | 67% | 8% | 8% | 3% | 2% | 13% |
| Count | 6 | 1.4 | 2.1 | 4.5 | 5.4 | 44% | 7% | 17% | 3% | 3% | 26% |
| Retraction check, with most of the first searches | 12 | 0.8 | 1.2 | 2.4 | 2.9 | 61% | 9% | 12% | 3% | 3% | 11% |
| The other searches without a vote | 1 | 1.0 | 2.3 | 4.8 | 4.8 | 15% | 6% | 20% | 6% | 4% | 49% |
| The first vote: count | 4 | 0.5 | 0.7 | 1.4 | 1.8 | 40% | 5% | 14% | 3% | 3% | 34% |
| The first vote: searches | 8 | 1.9 | 2.3 | 3.6 | 3.8 | 15% | 9% | 21% | 8% | 4% | 42% |
| Stage | 5 | 0.2 | 0.3 | 1.0 | 0.9 | 35% | 10% | 11% | 3% | 3% | 36% |
| Recheck | 1 | 1.9 | 1.9 | 2.2 | 2.2 | 23% | 5% | 18% | 9% | 5% | 39% |
| **All rounds, with 46 short ones** | **87** | **9.2** | **13.7** | **25.2** | **27.6** | **31%** | **7%** | **16%** | **5%** | **4%** | **37%** |

No step waited for the disk for more than 1%. Reads had a median of 4.7 ms and a p99 of 28 ms, and writes 5.7 and 34 ms.

- **The last machines were slower.** They did not run for 9.3 s, needed 6.9 s more CPU time, and started late for 0.8 s. Three of them caused 8.9 s of the tail of 11.5 s.
  They were busy for 17 to 21 s against a median of 9 s, with the same share of the work, and all three kept both workers.
- **The slowest machine did not wait for lookups.** It computed, while the others waited for it. We had expected the chains of lookups to be the tail.
- **The merge is bound by the CPU time of its slowest machines.** They were idle for 2 to 7 of their 66 core-seconds, and the median one for 30. Half of the senders had finished after 5.7 s, 90% after 8.3 s and the last
  after 17.7 s. The load was staged after 21 s, and its one commit took 0.3 s. The sweep took the other 12 s.

## Beside 0.3.0

Five runs on 64 other machines, in this order, within 75 minutes. Each has its own load. The runs of 0.3.0 and of `7bcbdc2e` had `--skip-checks`, and the two others passed all checks.
The three builds of 0.3.1 differ, because the changes arrived meanwhile, so only the last column is of the result. With the empty passes below, the machines cost 166 core-hours.

| Seconds | `7aff034e` | 0.3.0 | `7bcbdc2e` | 0.3.0 | `f035cf63` |
|---|--:|--:|--:|--:|--:|
| Load | 140 | 173 | 173 | 143 | 139 |
| First pass | 72 | 75 | 67 | 67 | 52 |
| Index build before the last night | 28 | 34 | 26 | 76 | 27 |
| Merges | 33.2 | 37.8, 32.7 | 24.6, 24.2 | 31.8 | 26.5, 24.9, 24.3 |
| **Nightly passes** | 22.2 | 24.9, 25.8 | 22.3, 18.0 | 24.2 | **21.7, 19.6, 21.2** |
| Compactions | 2.2 | 3.0, 3.1 | 1.9, 1.9 | 2.4 | 2.1, 6.0, 2.3 |
| **Nights** | 57.6 | 65.7, 61.5 | 48.8, 44.1 | 58.4 | **50.3, 50.5, 47.8** |
| `verify` after the first pass; after the last | 89; 71 | | | | 84; 45 |
| Write p50; p99 by day, ms | 10.6; 27 | 6.9; 17 | 5.6; 20 | 5.6; 19 | 4.8; 20 |
| Write p99 in the last merge; pass, ms | 48; 35 | 52; 37 | 43; 31 | 49; 34 | 42; 32 |

**The goals of 13 and 36 s are missed.** By the medians, the pass takes 0.85 times as long as in 0.3.0, the merge 0.76 times and the night 0.82 times. All three nights of the last build lie outside the range of 0.3.0.

- The recall was 0.959 after one night and 0.929 after three, because the cells that no pass can repair accumulate: 2,100 after the first pass, 3,600 after one night and 6,300 after three.
- The compaction of 6.0 s is unexplained: its traced steps ended after 1.8 s.
- The slow requests of `7aff034e` were a regression, which [`7bcbdc2e` removed](../design/request-wake-ups.md).

The third pass of `f035cf63`, against the limit of 2.1 s. The machines' clocks differed by up to 0.1 s, which inflates "90%" and "last" in steps of many rounds.

| Step | Rounds | Half, s | 90%, s | Last, s | Until the release, s | Computing | Compiler and collector | Sending | Requests | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.2 | 0.8 | 0.8 | 6% | 3% | 8% | 3% | 2% | 77% |
| Difference | 2 | 0.6 | 1.0 | 1.9 | 2.1 | 44% | 5% | 8% | 3% | 2% | 37% |
| Count | 6 | 1.1 | 1.8 | 3.7 | 4.8 | 34% | 5% | 13% | 3% | 3% | 41% |
| Retraction check, with most of the first searches | 7 | 0.5 | 1.1 | 1.5 | 1.6 | 59% | 13% | 11% | 3% | 4% | 11% |
| The other searches without a vote | 25 | 0.4 | 2.3 | 4.1 | 3.3 | 31% | 8% | 9% | 3% | 2% | 47% |
| The first vote: count | 5 | 0.5 | 0.9 | 1.3 | 1.5 | 44% | 9% | 12% | 3% | 3% | 28% |
| The first vote: searches | 22 | 0.5 | 1.7 | 2.6 | 1.8 | 19% | 8% | 11% | 3% | 2% | 55% |
| Stage | 5 | 0.1 | 0.4 | 1.3 | 1.2 | 22% | 6% | 11% | 4% | 2% | 54% |
| Recheck | 1 | 0.4 | 0.6 | 0.9 | 0.9 | 26% | 6% | 21% | 11% | 5% | 30% |
| **All rounds, with 47 short ones** | **122** | **4.8** | **12.9** | **23.0** | **20.9** | **30%** | **7%** | **12%** | **3%** | **3%** | **45%** |

The last machines did not run for 6.1 s, and needed 3.8 s more CPU time. One of them caused 3.3 s of the tail, nearly all before the inference.

## Each change

No single change was compared on machines. Each entry has its own gain, from local runs or counts.

| Cost | Changes | On these machines |
|---|---|---|
| The inference | [Lookups in rounds](../design/lookup-rounds.md), [the witness probe](../design/witness-probe.md) | 14.6 s in 0.3.0, and 10.6 to 13.4 s |
| The merge | [Fewer files and calls](../design/merge-calls-and-files.md), [sweeps in turn](../design/hedged-compaction.md) | Staged after 13 to 15 s instead of 22 s. The sweep takes the rest |
| Difference, count and recheck | [Changed cells once](../design/changed-cells-once.md), [work during the votes](../design/work-during-votes.md) | 8.9 s in 0.3.0, and 5.7 to 7.7 s |
| Requests | [Fewer wake-ups](../design/request-wake-ups.md) | 8.8% of a core instead of 10.1% |
| The fixed cost | [Sparse messages and delegates](../design/fixed-cost-of-a-job.md) | With 400 nodes on 50 of them, an empty pass takes 1.5 s instead of 3.9 s, and ships 5.2 MB instead of 95 MB |
| The index build | [No warm-up beside it](../design/index-build-time.md) | See the table |

## What stands in the way

- **The median machine now needs half as long, 4.8 s instead of 9.2 s, and the pass does not.** Work that moved into the waits still falls on the slowest machine, which has none.
- **A node still uses 10 CPU-seconds for the pass,** against 12 before and a roofline of 1.5. No method has over 3% of the profile. The slowest machines need up to 16 for the same rows, and lose up to 18 of their 44 core-seconds to other guests.
  Such a machine cannot finish in 13 s.
- **Moving its work gains little more.** The nodes that took a third worker were busy for 10 to 11 s, as long as any, and read 0.7 to 1 GB from their disks. A finer share needs more shards per node.
- **The merge's slowest machine was idle for 2.5 of its 48 core-seconds.** It has its own feeds to read, and its shards' rows to encode.
