# The night of 0.3.1 on 400 machines

## Question

How long do the merge and the nightly pass take at full size, 4 billion rows under 20,000 writes/s, and where does their time go? The [last run](time-on-400-machines.md) at that size preceded 0.3.0.
No smaller cluster answers this: the delegates, the bundles and the merge's calls depend on the node count, and the slowest of 400 machines is slower than the slowest of 64.

## Method

One run of `63b0d685`, as [on 64 machines](night-of-0.3.1-on-64-machines.md#method), with seed 63107, six clients and 5,000 reads/s. Both passes took one attempt and passed all checks. 0.3.0 did not run beside it,
and the earlier build's figures are from other machines.

| Seconds | `63b0d685` | `c36c8b99` |
|---|--:|--:|
| Load | 126 | 246 |
| First pass | 109 | 241 |
| Index build | 32 | 134 |
| Merge of 30 feeds, with one commit | 41.3 | 107 |
| **Nightly pass** | **36.1** | 88 |
| Compaction | 3.0 | |
| **The night** | **80.4** | |
| `verify` | 72, 76 | 215, 206 |

**The targets of 12 and 45 s are missed.** The precision was 0.996 and 0.999, and the recall 0.985 and 0.962, on 5 million audited rows.

## The nightly pass: 36 s, against a limit of 2.9 s

The limit and the columns are [those of the earlier run](time-on-400-machines.md). No step waited for the disk for more than 1%.

| Step | Rounds | Half, s | 90%, s | Last, s | Until the release, s | Computing | Compiler and collector | Sending | Requests | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.2 | 0.6 | 0.6 | 7% | 8% | 12% | 3% | 4% | 66% |
| Difference | 2 | 0.4 | 0.7 | 2.0 | 2.1 | 37% | 13% | 11% | 3% | 3% | 32% |
| Count | 6 | 1.6 | 2.5 | 5.6 | 6.3 | 32% | 9% | 18% | 3% | 5% | 34% |
| Retraction check, with most of the first searches | 7 | 0.7 | 1.1 | 2.9 | 3.3 | 46% | 15% | 13% | 3% | 5% | 18% |
| The other searches without a vote | 25 | 0.4 | 1.0 | 4.3 | 4.7 | 10% | 5% | 14% | 3% | 4% | 63% |
| The first vote: count | 5 | 0.6 | 1.0 | 2.2 | 2.9 | 36% | 9% | 18% | 3% | 5% | 29% |
| The first vote: searches | 21 | 0.8 | 1.5 | 4.6 | 5.0 | 12% | 7% | 14% | 3% | 4% | 60% |
| Stage | 5 | 0.2 | 0.3 | 1.0 | 1.0 | 13% | 10% | 12% | 3% | 4% | 56% |
| Recheck | 1 | 0.5 | 0.8 | 1.4 | 1.4 | 21% | 11% | 25% | 9% | 6% | 28% |
| **All rounds, with 65 short ones** | **139** | **6.2** | **11.4** | **31.6** | **35.5** | **23%** | **8%** | **15%** | **3%** | **5%** | **45%** |
| Snapshot and commit | | | | | 0.4 | | | | | | |

**The tail is 20 s, and belongs to no one machine.** The last machines did not run for 16.7 s, needed 3.7 s more CPU time, and started late for 5.1 s, which includes their clocks' offsets. None caused over 1.9 s.
Seven of the eight busiest lost 22 to 31 of their 72 core-seconds to other guests. So 90% of the machines would meet the target, and each round waits for another of the rest.

| Write latency, ms | Median | p99 |
|---|--:|--:|
| By day | 4.6 | 23 |
| First pass | 7.3 | 245 |
| Merge | 5.6 | 76 |
| Nightly pass | 5.2 | 39 |

The first pass's p99 is six times that on 64 machines. We did not look for the cause.

In the merge, half of the senders had finished after 7.2 s, 90% after 8.8 s and the last after 19.1 s. The load was staged after 29 s, and the sweep took the rest. The last machine was the controller's leader, which also lost 35 of its 82 core-seconds to other guests.

## Mistakes

The machines cost 380 core-hours. We had expected the run to take 20 minutes, and it took 12, so 125 of those were spent idle.
