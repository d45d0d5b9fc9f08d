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
