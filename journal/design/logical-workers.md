# Logical workers, copies of the index, and replay

## Problem

A lost machine discarded the attempt and the whole [retained index](durable-index.md), so the next attempt screened all rows. Five losses aborted a
pass. A slow machine was relieved by [weighted shares](work-balancing.md), which the index fixed until its next build, and only if it had been slow
from the start. The goals: a loss adds at most 25% or 5 s, a machine at a quarter of its speed at most 25%, and a rolling restart no attempt.

[tasks.md](tasks.md#replay) had found that only a replay can do that, and that a worker did not yet send the same bytes twice.

## Workers per node

| Option | Judgement |
|---|---|
| One, and a node adopts a second after a loss | Costs nothing without faults. But the adopter has twice the work, and a slow node cannot be relieved by less than 100% |
| **Two, one for each successor** | A loss gives two neighbors 1.5 times the work. A round has as many messages as before, because a node bundles its workers' |
| One per shard | With three replicas, a node's shards have only two first successors, so the neighbors gain nothing. The prototype paid 74% more CPU |

Eight indexed dry runs each, over 3.6 million `insurer` rows on four local nodes of one core, took 2.5 to 3.9 s (median 3.0) with one worker per node and 3.1 to
6.5 s (median 3.4) with two. The load average was over 30 on 32 cores, and the code was still being compiled, so this only excludes a large cost.

On 64 machines the mean busy time of the nightly inference went from 7.1 s (`703d3f02`) to 7.8 s (`e39ed568`), one run each, with many other changes between them.
The nodes first reported 10.5 s, because a host counted its workers' requests as busy.

## Copies

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Number | Two of each part | A third survives a second loss within the minutes of a copy, for another 90 bytes per row or more |
| Who places a part | Every node, from one round of reports | The catalog would need a command per copy, and could disagree with the disks |
| When | A job of its own after the build, and at each check | Within the build, a pass would wait for the transfer |

Both copies took 138 MB on a node with 0.9 million rows. With 10 million rows on each of 64 machines, the build took 27 to 34 s, and the copy 15 to 50 s
on most nodes and 84 to 97 s in all.

## Keeping the attempt

| Option | Judgement |
|---|---|
| Checkpoints after each phase or iteration | Needs a codec for the counter, the models and the searches, and all nodes roll back. Without those codecs, it repeats the difference, the count and the statistics |
| The adopter fetches the logs and replays alone | No rounds, but it needs a new transfer with its own retries and memory limit |
| **All nodes repeat the rounds, and the survivors send from their logs** | Reuses the exchange, and a loss during a replay only starts another. The hash of a round is one more sum |

A replay differed from the original until these were changed:

- A stolen task and a prefetch depended on timing. Both ends now log each call between nodes, and a worker removes duplicates only within one request.
- The screen's lanes took segments as they became free, and the plan used measured speeds. Both are now static.
- Size estimates depended on which overlays a replica had merged.
- Replicas hold the rows that no compaction has written in different orders. **The simulator missed this one**, and the first replay under real writes found it.
  `ReplayTest` now scans between its writes, which merges only on the leaders.

Remaining causes, such as different core counts, fail the hash and cost an attempt, never a rewrite.

## Measured

Single dry runs of the cases of `bench/pass_faults.py` on the four local nodes, at a load average of 30 to 120. All took one attempt and had equal rewrite logs.

| Plan | Fault, at a share of the pass | Seconds | The pass before | Replay |
|---|---|--:|--:|---|
| Indexed | Kill at 0.15 | 2.8 | 3.3 | 11 rounds in 0.3 s |
| Indexed | Kill at 0.5 | 4.1 | 3.3 | 41 rounds in 1.2 s |
| Indexed | Kill at 0.5, at `7388bc3d` | 4.8 | 2.4 | 12 rounds in 0.5 s |
| Indexed | Kill at 0.8 | 4.1 | 2.8 | 49 rounds in 0.8 s |
| Indexed | Quarter speed at 0.2, without probes | 8.8 | 3.4 | |
| Indexed | The same at `7388bc3d`, with probes | 3.9 | 2.6 | |
| Indexed | SIGTERM in turn from 0.1, at `7388bc3d` | 3.3 | 3.0 | |
| Full, still cold | Kill at 0.6 | 7.5 | 8.8 | 37 rounds in 1.5 s |
| Full, still cold | Quarter speed at 0.2 | 7.8 | 9.5 | 23 rounds in 1.1 s |

A kill adds under 5 s at this size. Only the simulator has restarted all nodes within one pass. On 64 machines, replays of 3 to 6 rounds took 0.65 to 2.96 s.
**No late replay has been measured at 10 million rows per node.**

Two runs of five minutes on 3.4 million rows, under writes, loads, kills, SIGTERMs and pauses, found no wrong result. In the first, the only replay failed
its hash on the order of the rows. In the second, after that fix, a temporary patch made a random node leave in a random round, and all nine replays matched.
One kill came 5 s after a build, probably before the copies existed, and cost an attempt.

## Wrong guesses

- **A node at half of the median speed seemed worth leaving.** On 64 busy machines that fired in three of eight passes without a fault, which took 40 to 44 s
  against 27 to 32 s. The adopters were 2 to 2.6 times as busy as the median, not 1.5 times, probably because they had not cached the part. The limits are now 0.35
  and five probes. They have not been run on those machines.
- A log was dropped when the job's pool was nearly full. That is normal at 10 million rows per node, so a partition cost an attempt: 85 s against 31 s. Logs now spill.
- A slow node left in every attempt, and a replay that mismatched then made the pass repeat for ever. It now leaves only the first.
- A replayed node may be alive. It could stage its patch after the adopter, so a staging request carries the number of lost nodes, and a shard refuses a lower one.
- A node that has just restarted took a pass from 3 s to 13 to 16 s. It now leaves its workers to the others until it is warm.

## Not solved

[hedging.md](hedging.md) has since replaced the repeated rounds and the probe, and returns to this list.

- **25% for a slow node.** Two neighbors have 1.5 times the work. A node that is slow from the start of a full pass now costs about 50%, where the deleted weighted shares
  cost 15 to 17%. Parts on four neighbors need shards whose replicas are spread over more than the two successors.
- Nothing is hedged: a slow node leaves before its replay begins.
- A node that has restarted cannot join the running attempt, so losses of both holders of a part cost one.
- A node that starts an attempt without a worker takes none over. That happens if it led no shard during the build, until the next check copies its parts.
- An adopter does not keep its second copies in the page cache.
