# Placing a pass's workers by the cores that are free

## Problem

In the nightly pass on 64 machines, the fastest node was busy for 3.9 s, the median one for 7.5 s and the slowest for 22 s, without the rounds that lookups or a hedge distorted.
The slowest lost a third of its cores to other guests, spent half of the rest on requests, packets, the compiler and the collector, and needed twice the CPU time.
No [verdict](hedging.md#which-nodes-are-slow) had found it: that needs an earlier job, and a factor of 2.25 against the median node and both successors.

## Method

The model takes each node's traced time in each round, without its waits for lookups and thieves, and scales it by the node's number of workers. Its figure is the sum of the rounds'
maxima, in seconds. The traces are those of `02d6793b` on 64 machines and of `c36c8b99` on 400, and a predictor uses only samples from before the pass. **These are estimates**, and the
options were chosen on the same three passes. A node has two workers, each of which can also run on one neighbor.

## Predictors

Workers move over up to three nodes here, at no cost, if that gains a factor of 1.1 to 1.15.

| Predictor | Correlation with the busy time, on 64; 400 machines | Nightly, 64 | First, 64 | Nightly, 400 |
|---|---|--:|--:|--:|
| None | | 26.4 | 99.8 | 60.6 |
| The pass's own busy times, as an oracle | 1 | 16.5 | 53.8 | 32.3 |
| The rounds up to the difference, without the replay that a move then needs | 0.84; 0.83 | 20.3 | | 40.7 |
| The merge's sweep | 0.66; 0.74 | 29.4 | | 40.5 |
| **The idle and low-priority share of the cores in the last 30 s** | 0.75; 0.74 | 19.0 | 58.4 | 44.6 |
| ... in the last 3; 10; 60 s | | 24.4; 18.6; 19.0 | 58.9; 58.2; 59.1 | 43.3; 43.6; 42.6 |
| The CPU time of the network and timer threads, 30 s | 0.60; 0.43 | 26.1 | 99.8 | 54.0 |
| Stolen and normal-priority time, 30 s | 0.77; 0.63 | 21.3 | 58.4 | 42.2 |

The available share needs no job and no probe, and exists before a first pass too. A node's time is about inversely proportional to it: the slopes of the logarithms are 0.87 to 1.07.

## Moves

A moved worker takes 1.2 times as long here. That is a guess from two adopters, which read 0.7 and 1.1 GB from their disks and replayed 25 and 29 rounds in 2.7 and 6.8 s.

| Rule | Nightly, 64 | First, 64 | Nightly, 400 | Moves |
|---|--:|--:|--:|---|
| **To a neighbor on which the worker ends earlier** | 19.2 | 58.3 | 41.4 | 11; 20; 13 |
| Along chains of up to three nodes | 19.2 | 59.8 | 41.7 | 12; 31; 32 |
| To a neighbor, with the share to the power 1.5 | 19.3 | 59.8 | 41.5 | 17; 27; 24 |

With an oracle that may move any worker anywhere, two workers per node give 14.8 and 28.2 s for the nightly passes, and 64 per node 14.1 and 26.9 s. So finer shares would gain little. The
medians add up to 7.0 and 9.2 s, and the rest is stalls that no placement avoids.

The earlier rule stopped at the first node that no move helped. Every node is now considered, because the slowest by a prediction often is not the slowest.

## Measured

Four local nodes of one core with 4 million rows, and a process of normal priority that wants 60% of one node's core. Four alternating dry runs without hedging, on a shared machine:

| | Seconds |
|---|---|
| `use-cpu-shares=false` | 3.07, 2.68, 3.53, 2.85 |
| Default | 2.47, 2.15, 2.21, 2.96 |

On [64 machines](../measurements/second-night-on-64-machines.md), adopters took 1.4 to 1.8 times as long as their peers, and one needed 2.5 s more to open its files. A moved worker therefore counts as 1.5, not 1.2. With a true cost of 1.4
in the model, assumed costs of 1.2 and 1.6 give 19.4 and 19.4 s for the earlier nightly pass on 64 machines, 19.1 and 18.3 s for that run's (20.3 s without a move), and 41.8 and 43.9 s on 400.
In that run's first pass the correlation was only 0.56, and the model has the moves losing: 62.5 s against 57.3 s. Its nodes' times were scaled to two workers, which overrates those that had one.

## Slow cores

The available share misses a slow core that has no stolen time. On 64 machines at `7aff034e`, one with a share of 0.46, against a median of 0.70, needed 19 CPU-seconds against 11. It kept both workers and
caused 4.1 s of the pass's tails. In three nightly passes, the slopes of the logarithms were 1.5 to 1.7, not 1.

All nodes serve about the same requests, so the share that a node *uses* for them shows the speed of its cores. A node below the median now gets the lower of two speeds: the ratio of the available shares, and the
inverse ratio of the used ones. The table has the model's seconds, with 1.5 for a moved worker, so **these are estimates**. The rule was chosen on the first three columns. The last two are a later run.

| Speed | First pass | Night 1 | Night 2 | Later run: first pass | Night 1 |
|---|--:|--:|--:|--:|--:|
| Equal | 83.7 | 23.3 | 23.7 | 99.4 | 20.9 |
| The available share, as before | 57.5 | 18.5 | 23.1 | 60.7 | 16.4 |
| Its square | 59.7 | 17.1 | 19.2 | 59.1 | 15.4 |
| The inverse of the used share | 57.6 | 17.2 | 19.3 | 60.8 | 15.0 |
| **The lower of the second and the fourth** | 57.5 | 17.9 | 21.1 | 60.7 | 15.0 |
| The geometric mean of the squared share and the previous pass's speed | | 17.1 | 18.5 | | 15.8 |
| The pass's own busy times, as an oracle | 56.2 | 15.7 | 14.6 | 54.5 | 15.0 |

The used share alone is better in the model. It was not chosen because on an idle cluster it is a ratio of two small numbers, and would move workers by noise.

## Not built

**Handing over leaders by the same share, for the merge.** The 30 s before a merge predict it badly. The slowest sweeps took 7.7 and 13.9 times the median, on machines whose shares had been only 1.5 and 1.2
times below the median. On 400 machines, the four lowest shares belonged to machines with ordinary sweeps.

## Cold nodes in a first pass

The slowest machines finish a load last, and so have had no time for their warm-up when the first pass starts. In two runs on 64 machines, those were one and three nodes. Their optimizing compiler took 26 to 29 CPU-seconds during the second run's pass,
against 5 on most nodes. Each had given away one of its two workers, and was still last in most long rounds of the inference and the recheck: 8.5 s against 4.3 for the slowest other node in the longest one, and 15.0 against 11.0 in the other run.
By the traces they cost 6 to 10 s of 67 and 72.

The rule for restarted nodes did not apply, because it waits until most nodes have run a large pass. A node now also reports whether its warm-up has finished its first three passes, and counts half its speed if not. That makes such a machine give away
its other worker too. With more than an eighth of the nodes cold, nothing changes, because a moved worker costs 1.5 times as much. **The gain is not measured:** local nodes have equal speeds.

A node that adopts a worker spent 1.6 s opening its columns on one thread, while all others waited. That now uses all cores, and is not measured either.
