# Rolling restarts and upgrades on separate machines

Six nodes of two cores, 12 million `insurer` rows, and a client on a seventh machine with `bench command --rate 500`: 500 reads and 500 writes per second. Each node stopped as soon as its predecessor's
`/health` answered, so a round took 38 to 46 s. The measurement went on for 30 s more. The second build had one more cluster version. The hosts were shared with other guests. Each line is one run.

| At `7a7404b3` | Slowest read, ms | Slowest write, ms | Failed or lost |
|---|--:|--:|--:|
| No restart, for 60 s | 70 | 71 | 0 |
| Restart | **284** | 225 | 0 |
| Upgrade | 140 | 168 | 0 |
| Back | 133 | 215 | 0 |
| Upgrade | 143 | 168 | 0 |
| `finalize` | 175 | 171 | 0 |

## What the slowest requests waited for

The client printed each request of 60 ms or more, and the nodes log each change of a leader.

| Suspect | Finding |
|---|---|
| The handover's election | 5 to 50 ms |
| The client's retry timers | No cluster of delays at 200 ms or at a probe interval |
| The elections that a start causes | 10 to 40 ms on two pinned cores of one machine, up to 150 on one |
| A cold JVM that gets leaders | The largest cause on one core: a backlog of 1.2 s, with 334 ms at most. On two cores it stayed near 100 ms |
| **A follower that has never read its files** | The 284 ms, and 153 to 193 ms at each of the four stops before it |

The requests that waited 284 ms were those of one shard, and ended together. Its new leader had won 260 ms before, and its executor was silent meanwhile: it fenced the stopped node 125 ms after its other groups had.
The first read of a section verifies all of it, and a follower reads none. No profile confirms this. But the later rounds had no such delay at their stops, and their followers had all read their replicas after a restart.

So a stopping node now asks the next node of each large shard that it leads to run that warm-up, for at most 3 s, and hands over afterwards. Keeping all followers warm was rejected: it would
triple the verified and cached sections of a dense node. A failover, `cluster maintenance` and a move still give a cold follower its first requests. **The change has no measurement of its own.**

## After the round

Requests of 130 to 252 ms also occurred 30 to 60 s after each round, when all six nodes ran the [warm-up of their passes](../design/jvm-settings.md) at once. The p99 was then up to 104 ms, against 26. The runs had no collector log, so their cause is not known.

## On one machine

Three nodes with two pinned cores each and 2.5 million rows had slowest requests of 152 and 196 ms. Both were writes, at a time without an election, while a starting node used the same disk.

## Question for a second run

Does the successors' warm-up keep the first restart after a load below 250 ms? That round alone has cold followers, and one machine's shared disk hides the answer.

## Result of the second run

Other machines, and the same commands at `05595f80`. The idle requests before the restart took up to 159 ms.

| | Slowest read, ms | Slowest write, ms | Failed or lost |
|---|--:|--:|--:|
| First restart after the load | 166 | 218 | 0 |
| Upgrade | 193 | **298** | 0 |
| Back | 247 | **310** | 0 |

The first restart stayed below 250 ms, but the other two rounds did not, so **the goal is missed**. The cause of those two writes was not examined.
