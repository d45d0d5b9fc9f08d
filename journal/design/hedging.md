# Hedged workers, and replay from pulled logs

## Problem

[logical-workers.md](logical-workers.md) left five problems. The first run on 400 machines then showed what they cost:

- Summed over its 179 rounds, the nightly pass's median node was busy for 13 s and the last one for 72 s. Six machines were 2.2 to 3.9 times as slow as the median.
- The speed probe evicted none of them. In the first pass, one machine added 73 s, while the probe evicted another, whose replay stopped all 400 for 20 s.
- A replay made every node repeat every round, so only one node was allowed to leave.

## Options

| Option | Judgement |
|---|---|
| Run every worker twice, and take the first result | Doubles the CPU time and the logs' readers, for a tail of 2 to 3 times the median |
| Steal segments in the difference, the stage and the recheck | A codec per phase, while those phases were being rewritten. The count's resolvers and the lookups' answers would still stay |
| Evict by a better probe | See [the predictors](#which-nodes-are-slow). A wrong verdict costs a replay on the critical path |
| **A neighbor replays a late worker while it waits, and takes over once it has caught up** | Works in every phase. It needs no probe, and a wrong suspicion should cost only idle time |

The last needs a replay in which no other worker takes part. That also serves a loss, so the repeated rounds were deleted.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Source of the input | The senders' logs. One call per node brings many rounds | The late node's own input needs a second log, and is gone after a loss. Forwarding all input to the neighbor doubles the traffic |
| The two workers of a lost node | Each new node holds the other's fetch until it has computed that round | |
| When a standby may run | In completed intervals, and in the open one until its first request | Requests have effects, so only the primary may make them |
| The switch | The coordinator raises a counter, and one round of reports decides all moves. A loss takes the same path | A move announced in a round waits for the slow node to end its step. A handover between two nodes needs a second protocol that must survive a loss |
| Calls of a replaced instance | Refused by generation. Its node keeps their log | With a log per instance, two workers that move together lose the calls between them |
| A restarted node | Rejoins only if a worker has no other node | An eager rejoin costs a round with a cold process after every restart, and races with the next loss |

## A model of the 400 machines

The run predates this design, so these are **estimates**. The model takes each node's traced time in each round, scales it by the node's number of workers, and applies
the hedging rule. A standby takes 1.3 times as long as a primary, and a switch 150 ms. The figure is the sum of the rounds' maxima, in seconds.

| | Nightly pass | Moves; standbys | First pass |
|---|--:|--:|--:|
| As measured | 71.5 | | 198.8 |
| Hedging after a delay of 200 ms and an eighth of the busy time | 54.0 | 16; 93 | 149.2 |
| ... a quarter; a thirty-second; none | 54.2; 53.6; 53.3 | 13; 74 to 20; 194 | 152.2; 146.9; 147.9 |
| ... a required gain of 1.0; 1.3, in place of 1.15 | 54.2; 54.6 | | 147.6; 150.5 |
| ... a standby that takes twice as long | 57.5 | 10; 93 | 151.4 |
| ... a switch of 400 ms | 56.7 | | 153.2 |
| ... four workers per node, on four neighbors | 53.8 | 70; 258 | 136.7 |
| An oracle moves the workers of the 2; 6; 10 slowest beforehand | 59.0; 53.6; 51.4 | | |
| The same with four workers per node | 56.2; 49.7; 48.1 | | |
| The same if their work vanished | 53.6; 46.4; 43.4 | | |

- The constants hardly matter in this model, which ignores that a standby slows its host. [Real machines](#on-real-machines) needed far stricter ones.
- **No placement gains much beyond hedging.** The rest is noise: in 132 small rounds the median node was busy for 0.65 s in all, and the last for 11.4 s, or 7.7 s without the six
  slowest machines. Only fewer barriers remove that.
- Four workers per node were therefore not made the default. They would also double the per-peer buffers.

## Which nodes are slow

`verify`, the index build and loads have no logs, so they need a verdict beforehand. These are the candidates' ranks among 400, from 0, for the six machines
that were slowest in the nightly pass.

| Predictor | Age | Correlation | Ranks |
|---|--:|--:|---|
| The first pass | 14 min | 0.38 | 319, 0, 78, 1, 15, 120 |
| `verify` | 6 min | 0.61 | 4, 0, 2, 1, 17, 107 |
| The index build | 4 min | 0.63 | 2, 3, 4, 0, 15, 211 |
| The merge's sweep | 30 s | 0.71 | 0, 3, 2, 1, 9, 20 |
| The CPU time that the hypervisor reports as stolen | 20 s | 0.34 | 0, 45, 64, 66, 163, 12 |
| The share of the cores used at normal priority, including that | 20 s | 0.55 | 0, 1, 11, 4, 45, 17 |
| The timer thread's CPU time | 20 s | 0.57 | 8, 0, 2, 1, 22, 39 |

The last job's busy time finds the worst four and needs no new measurement, so `Slowdown` uses it. The slow node hands over its leaders, which every kind of job follows.
The probe was deleted, with its second round. The sweep predicts slightly better and is not used. A table that has one job per night gets no use from a verdict of 15 minutes
until its index build.

**Two rules kept the slowest machines from a verdict.** In an index build on 64 machines, four needed 8.7, 6.9, 4.1 and 4.0 times the median's time per shard, and the same ones then ended the merge and the pass.
Three were still warming up, which discarded the verdict: slow machines are the last to complete a warm-up. The fourth had been given one shard, and was judged as if it had two. A warm-up now only divides the factor by 1.75,
and the divisor is the number of shards that the node has processed.

That gained nothing in the next run, at `7aff034e`. Its slowest machine had factors of 3.7 and 2.6 during its warm-up, and got its verdict only after the nightly pass. The others stayed below 2.25, where
[the placement](placement-by-availability.md#slow-cores) must find them. In the run after it, one node got a verdict before the first night and one before the second.

## Measured

### On real machines

Dry runs of the nightly pass on 24 machines at `b8587bde`, in this order. A standby then started at 1.72 times the neighbor's time, after 100 ms. All rewrite logs were equal.

| Setting | Seconds | Attempts |
|---|--:|--:|
| Default | 30.5, 46.5 | 1, 2 |
| `move=false` | 20.6, 25.6 | 1, 1 |
| Default; `move=false` | 21.7; 24.3 | 1; 1 |
| Default | 27.5 | 2 |
| Default, with a machine at a quarter of its speed from 7 s | 33.5 | 2 |
| Default, with a machine cut off at 15 s | 49.0 | 3 |

**Hedging lost time.** There were three causes:

- Up to 15 standbys started in a pass, most on the noise of its first steps. They slowed their hosts, which were hedged in turn.
- Promoted standbys failed their replay in the searches: beyond about 24 workers, a lookup's response depended on earlier requests, and a request to steal had a size from the free memory. `04abff48` and `267524b0` address those. The tests had only ten workers.
- Two nodes had been called slow, and their neighbors were slow too. With three workers each, those were the last in most long rounds, at 2 to 4 times the median.

On 1,000 nodes, ten per machine, at `584a31d4`, nearly every node started standbys in the first round. Each calls all nodes, so a machine had 18,000 to 25,000 connections, and the attempt
was lost. With `move=false` and three nodes killed in the inference, the pass committed in one attempt and 125 s, and its checks passed.

These changes followed, and **this entry has no measurement of them on separate machines**:

- A standby starts only at 2.6 times the host's own time and that of three sampled hosts, after an excess of 0.5 s and an eighth of the busy time. In the model, 13 start in place of 125, and the
  nightly pass takes 60.0 s in place of 53.0. With 3 times and 2 s, it takes 69.6 s.
- One node admits at most √n standbys per pass. None starts in the first round, or against a host that is hedging.
- A node is called slow only beside fast successors.

### On one machine

Four nodes of one core with 4 million rows, at a load average of 40 to 140 on 32 cores. A slow node is stopped for 15 of every 20 ms. Each cell is one dry run and the one before it, in
seconds; the fault's time is estimated from that one, and can miss. All took one attempt, with equal logs.

| Fault, at a share of the pass | Indexed, eager thresholds | Full, eager thresholds | Indexed, present thresholds |
|---|---|---|---|
| Slow at 0.1 | 4.4/2.9, 4.4/2.6, 4.9/2.2 | 7.3/4.5 | 2.3/2.5, 4.1/2.3 |
| Slow at 0.3 | 2.5/2.7, 3.7/2.6, 2.9/2.9 | 7.4/4.5 | |
| Slow at 0.5 | 2.2/2.7, 3.7/2.4, 4.4/2.5 | 7.2/5.0 | 4.1/2.0, 4.3/1.9 |
| Slow at 0.7 | 3.8/2.8, 2.7/2.2, 3.2/2.3 | 5.8/4.5 | |
| Kill at 0.5 | | | 5.4/6.3 |
| Kill at 0.8 | | | 3.8/2.0, 5.8/4.7 |

The full pass shows the limit: on busy cores, the neighbors' 1.5 times the work. With the present thresholds, no standby starts in a pass of 2 s, except for a node that has just restarted.
**They also cost a longer pass:** the one full pass with them took 13.8 s against 5.1 with a node slowed at 0.1, at a load average of 140. Only one of its workers moved: with the other alone, the node is twice as slow, which starts no standby. A full pass whose coordinator was killed took 11.8 s against 7.6.

With `ReplayTest` set to 20 nodes, 24 passes under random slowdowns and losses made 108 moves without a mismatch, at `ec65d480`.

On 40 nodes that shared four cores, the eager thresholds took 83 and 87 s, against 68 and 59 s with `move=false`.

Three nodes of 128 MiB committed a pass over 1.06 million rows with 30% dirty ones in 88 s, and its checks passed. Logical workers were forced on, and exceeded the heap, so the second attempt had one worker per
node. At 1% dirty rows, the first and the nightly pass took one attempt each.

## Wrong guesses and bugs

- **A wrong suspicion is not free.** The standby's step outlasts its host's wait, and its calls reach every node.
- **A slow coordinator handed over the controller** between a pass's end and its record, which cost the attempt. The controller now stays.
- On 40 nodes that shared four cores, at least 15 were called slow within two jobs: each verdict gave the others more work. At most a tenth are now.
- A holder sent a prefetched tuple once per lookup, and a replay serves equal lookups once. A request repeated after a timeout would have caused the same mismatch before.
- Stopping a standby when the jobs' pool is three quarters full seemed safe, but a first pass's screen fills half of it with two workers. That limit now only prevents a start.
- The simulator seemed to hang on one of the seeds 97101 to 97630 at `80c78e6f`. All 530 pass there, as do the first 60 with `--resize` and 9 with `--split`; `--resolve` was not run. A seed takes about 6 s, but up to 142 s when
  other work shares its core, which would explain a batch's timeout. `SimulatorMain` now prints each result, and a thread dump after 300 s.

## Not solved

- **25% for a slow node, if the nodes are busy.** Its two neighbors do 1.5 times the whole pass's work, whenever it slows. Splitting to four shards per node should halve that; it is not measured.
- A late loss costs the detection and one worker's whole CPU time. No standby starts before the loss is declared, because the two workers' messages to each other are lost with the node.
- A paused process serves no log, so it is not hedged, and counts as lost only after 8 s.
- Nodes that share a machine's cores have no idle time of their own, and the rule does not know that.
- An adopter reads its second copy from the disk if the page cache has dropped it.

## A rule that needs three late rounds

[The second night on 64 machines](../measurements/second-night-on-64-machines.md) ran the rule above, with replays that no longer [differed](../bugs/passes-that-lost-an-attempt.md). It showed no gain, and four defects:

| Defect | Evidence | Change |
|---|---|---|
| One stall started a standby | The first pass used up all eight within 0.3 s, after its first round. Most others started in the one long interval, in which fast workers have already run their searches | A round counts for at most a third of the required delay |
| A node took back the worker that it had been relieved of | Its neighbor had three workers, and so looked late. The round took 7.0 s in place of about 4.2 | A host below 0.75 of the median speed does not hedge |
| The mean included the late host | On five nodes, one at a quarter of its speed raised the limit to 4.2 times the others' time. No completed round counted as late | The mean omits it |
| A node's last worker stayed | With one worker, it takes only twice as long | The lower gain applies once a worker has left |

A model applied each rule to the traced busy times of ten passes on 64 machines. A hedging host takes 1.2 times as long, a replay 1.3 times, and a switch 150 ms. These are **estimates** of the sum
of the rounds' maxima, in seconds; the model starts about half as many standbys as the real passes did. "Slow" slows one node to a quarter after a quarter of the pass.

| Gain; late rounds | Nightly, first night | First pass, first night | Nightly, second night | First pass, second night | The same four with a slow node |
|---|--:|--:|--:|--:|---|
| No hedging | 35.8 | 101.6 | 32.1 | 58.8 | 47.8, 137.7, 44.7, 97.3 |
| 1.75; 1, as before | 35.1 | 101.2 | 30.8 | 58.8 | 42.3, 111.5, 35.8, 75.1 |
| 1.75; 3 | 35.8 | 101.2 | 32.1 | 58.8 | 45.7, 117.4, 38.4, 88.0 |
| 1.35; 2 | 29.7 | 92.4 | 32.1 | 58.8 | 40.0, 100.0, 36.3, 80.1 |
| **1.35; 3** | 30.9 | 92.8 | 32.1 | 58.8 | 41.5, 100.8, 37.2, 83.2 |
| 1.15; 3 | 28.8 | 100.8 | 32.1 | 58.8 | 40.6, 107.1, 37.1, 81.6 |

Six later dry runs, which had no part in the choice, took 18.6, 30.6, 29.7, 22.4, 17.4 and 22.1 s without hedging. The chosen rule gives 18.6, 30.7, 27.0, 21.9, 17.4 and 19.8 s with at most four standbys,
and the old one 18.6, 30.9, 29.9, 22.4, 18.8 and 19.4 s.

Deleting hedging was the alternative. It stays because the model never loses over 0.1 s with it, and because nothing else relieves a node that slows on otherwise quiet machines.
**The price:** a step that is half of the pass runs at the slow node's pace. [Benchmarks](../../docs/benchmarks.md#faults-during-a-pass) has the result, which misses the goal of 25%:
21.5 s against 7.8, and 18.5 against 6.8 while searches were still stolen. The standbys started after 15 s. With a gain of 1.75 and no minimum of rounds, they had started only in the last second of a pass of 20.3 s against 9.3.

## Direct lookups and the slowest machine

In the first night's traces, the mean worker waited long for its lookups, but the worker that ended each interval did not. So most of that time would otherwise be spent at the next barrier.

| Intervals with lookups | Their last nodes' time | Wait of the mean worker | Wait of the last node's workers | Calls per node |
|---|--:|--:|--:|--:|
| First pass | 31.9 s | 7.4 s | 1.8 s | 5,600 |
| Nightly pass | 10.2 s | 1.7 s | 1.0 s | 3,800 |

The figures of 14.7 and 3.5 s in [that entry](../measurements/hedging-on-machines.md) are the sums of a node's two workers. Letting each search continue as its answers arrive would make the calls depend on timing, which a replay
forbids, and could gain only the fourth column. What a slow node can save is the calls' own cost, so the calls to one node's workers now share a message: 76 in place of 111 in a simulated pass on five nodes. That
has no time of its own on real machines.
