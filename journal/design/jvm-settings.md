# Garbage collector, compiler and thread priorities

## Problem

On two cores, the first pass over 1 million rows per node took 38 s and the next one 15 s. The optimizing
compiler had used 29 core-seconds. During a pass the p99 write latency was about 100 ms, against a target
of 25 ms, and G1's young pauses were 20 to 70 ms.

All figures are single runs on virtual machines of 2 cores and 8 GiB, whose speeds differ, so small
differences mean nothing.

## Compiler

Four machines per setting, 2 million rows each, G1, at `2fb4293`.

| Options | First pass | Second | Third |
|---|---|---|---|
| Default | 26.0 s | 10.4 s | 10.3 s |
| **`FreqInlineSize=120`, `InlineSmallCode=1000`** | **17.0 s** | **9.7 s** | **8.7 s** |
| Trap limits of 0, to avoid recompilation | 17.3 s | 11.3 s | 11.0 s |
| Both | 18.5 s | 11.7 s | 12.0 s |

Less inlining is the default. Without speculation the screen's loops ran half as long again (4.8 against
3.2 s).

## Collector

| Collector | Setup | First pass | Warm pass | Write p99 in the pass |
|---|---|---|---|---|
| **G1** | 16 machines, 1.5 million rows each, `20c54f4` | 43.0 s | 26.1 s | 64 ms |
| ZGC | the same machines | 56.8 s | 32.7 s | 27 ms |
| **G1** | 4 machines, 2 million rows each, `2fb4293` | 26.0 s | 10.3 s | 60 ms |
| Generational Shenandoah | 4 other machines | 33.0 s | 15.1 s | 24 ms |

At that size a concurrent collector brought the p99 close to the idle 20 ms, and made the pass 25 to 45%
longer.

## Collector, with 10 million rows per node

A profile at `c6dc393` gave G1 about 12 core-seconds per pass, beside 39 for the pass's own threads. Its
adaptive threshold had fallen to about 700 MB of a 3.6 GB heap, so every large array started a marking
cycle. The first experiments gave four of 16 machines each setting, in one cluster. The figures are per
node, for one warm pass. All G1 settings have a fixed threshold of 65%.

| Commit | Setting | Process CPU, s | Sum of pauses, s | Longest pause, ms |
|---|---|---|---|---|
| `6035b28` | G1, adaptive young generation | 41-51 | 1.3-1.6 | 108-201 |
| | G1, 32 MB young, no survivor spaces | 41-52 | 1.9-2.4 | 28-63 |
| | ZGC | 50-64 | 0.04-0.18 | 8-102 |
| | Shenandoah | 58-63 | 0.02-0.04 | 4-14 |
| `c170022` | **G1, 32 MB young, no survivor spaces** | 26-35 | 1.3-2.0 | 29-45 |
| | G1, 16 MB young | not recorded | 2.0-2.5 | 28-44 |
| | G1, 16 MB young, one collector thread | 31-37 | 2.7-3.6 | 57-74 |
| | ZGC | 24-42 | 0.01-0.03 | 5-8 |

Wrong guess: ZGC's CPU time now looked equal to G1's, so we expected to get its pauses for free. With one
setting on all 16 machines:

| Commit | Setting | Passes 2 to 5, s | Inference, s | Read and write p99, ms |
|---|---|---|---|---|
| `4b6baa5` | ZGC | 33.6, 29.9, 30.7, 32.5 | 12.9-16.6 | 32, 37 |
| `7213d17` | **G1, 32 MB young** | 24.6, 24.5, 24.3, 21.6 | 8.7-9.8 | 37, 42 |

The second commit also has a cheaper screen and cheaper updates, so the difference is not the collector's
alone. Each node's CPU time per second showed the mechanism. Under ZGC, a collection during inference took
1 to 3.5 s on a slow node and displaced the pass's threads, and the nodes collected at different times.
Every round waited for whichever node was collecting, and the mean node used 0.8 of its 2 cores. A small
young generation does the same work in about 160 equal steps, which no round has to wait for.

On one machine, with 1.25 million rows per node, the setting gains nothing: 5.4 s (4.4-6.3) against 4.8 s
(4.7-4.9), and 4.9 s (4.8-5.2) with a pre-touched 2 GB heap, in three alternating runs. Pre-touching the heap
only moved page faults from the load to the start-up, so it is off.

## Priorities and heap size

Pass and compaction threads run at nice value 10, and the heap no longer shrinks between passes. Together
these took the write p99 from 94 to 64 ms; they were not measured separately, and the table size also
differed (2 and 1.5 million rows per node). A thread inherits its creator's nice value and cannot regain
priority, so background threads never start foreground ones. `SCHED_IDLE` was not tried, because any other
busy process on the machine would starve the pass.

## Failed: hashing compressed text without decoding it

Decoding and hashing dictionary entries is the screen's largest cost. A polynomial hash modulo 2^61 - 1 can
be computed from the compressed symbols, with one multiplication each. We guessed that the decoder's
dependent stores were slow under virtualization, and expected 6 ns per entry. Best of three alternating
runs on a busy machine, in ns per entry:

| | Policy number | Email | Street |
|---|---|---|---|
| Decode, then komihash | 17.9 | 42.2 | 22.1 |
| Polynomial over symbols | 22.8 | 56.8 | 25.1 |

It was slower, probably because each entry's loop ends in a mispredicted branch, and it was not committed.

## The young generation under the batched engine

Sixteen of 64 machines per setting, in one nightly pass at `12243d2`. The figures are ranges over the nodes, for the inference.

| Young generation | Collector CPU, s | Sum of pauses, s | Longest pause, ms |
|---|---|---|---|
| **32 MB** | 3.2-5.8 | 1.9-3.3 | 33-67 |
| 128 MB | 3.7-5.6 | 1.5-2.6 | 86-222 |
| 256 MB, `MaxTenuringThreshold=1` | 5.2-7.0 | 2.1-2.7 | 173-281 |
| 512 MB | 2.6-4.8 | 1.2-1.8 | 207-334 |

A batch's objects outlive any of these, so the largest saves under a second of pauses. The mixed cluster's write p99 was 88 ms, against 43 and 52 ms in two passes with the default.

## Compilation during the nightly pass

Four of 16 machines per setting, in one nightly pass at `87a2dff`. The figures are CPU-seconds, as ranges over the nodes.

| Setting | Pass threads | Optimizing compiler | Collector pauses and refinement |
|---|---|---|---|
| Default | 15.9-25.9 | 2.5-3.5 | 3.0-4.6 |
| **`NmethodSweepActivity=0`** | 16.9-21.0 | 2.7-3.0 | 3.4-4.2 |
| ... and trap limits of 0 | 22.0-27.1 | 0.9-2.4 | 3.7-4.4 |
| ... and no concurrent refinement, with a pre-touched heap | 12.3-24.3 | 1.6-3.7 | 3.3-6.7 |

The machines differ more than the settings, except that code without speculation loses more than its compiler saves. About 120
deoptimizations per pass come from branches and classes that the warm-up does not reach.

We suspected that the JVM had discarded the warm-up's code as cold. It had not, within the benchmark's ten minutes, but its log
gave a timeout of 625 to 820 s for unused code. Real passes are a day apart, so a node now never ages code. The code cache was 12%
full. **The gain over a real day is not measured.**

## A warm-up with three workers

The warm-up had one worker and never committed a pass. It therefore missed the branches for remote keys, and the storage classes
of patched and compacted segments. It now runs three workers over three stores, and commits and compacts their patches.

| Warm-up | Deoptimizations | Optimizing compilations | Nightly pass |
|---|--:|--:|--:|
| One worker (`2f53c394`) | 362 | 613 | 1.80 s |
| Three workers | 139 | 487 | 1.73 s |

The counts are sums over three nodes with 4.5 million rows, from the end of the merge to the end of the compaction. Each is one run
on a busy machine, so the difference in time is within the noise. The warm-up uses the `insurer` generator, as the benchmark does. The first
night of another table may take more branches that it has not seen.

## Refinement

G1's concurrent refinement is off; [the CPU time on real nodes](../measurements/pass-cpu-on-real-nodes.md) has its figures and further rejected settings.
