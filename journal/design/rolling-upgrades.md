# Rolling upgrades

## Problem

All nodes had to run [one protocol version](versions.md), so each upgrade was an outage, and the only way back was a copy of every disk.

## Design

A build runs a range of cluster versions, from `MINIMUM` to `LATEST`. The shard map records the active one, which only `cluster upgrade finalize` raises, after
the controller has asked every node for its build. Until then a newer build writes the active version's formats. Afterwards each node records the version in its
data directory and in its handshake, which lock out the previous build. A log entry or checkpoint of a higher version raises it too, because a follower can get
that before the map.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Finalizing | A command | Automatically after the last restart, which ends the way back just when problems show |
| The active version | One value per process | A parameter of every file writer. A process is a node of one cluster |
| Passes between builds | On the replicas of one build, or they wait | Versions for the exchange's messages. Two builds can also decide differently, which no message format solves. Draining the smaller side would move all leaders at the halfway point |

A new cluster starts at `MINIMUM` too, so once that is below `LATEST`, it needs one `finalize`.

## Measured

Three nodes, 1 million rows, 500 writes/s and 500 reads/s through the Java client, on a busy machine. No request failed in any run. The goal was a delay of at most 250 ms.

| Setup | Slowest request of each run, ms |
|---|---|
| Four shared cores, `cluster restart`, probes after 50, 150 and 300 ms | 478, 452, 905 |
| The same, probes every 20 ms | 194, 179, 338 |
| One core per node, 12 s between restarts: same build, upgrade, rollback | 121, 389, 307 |
| One core per node, 10 s between restarts | 325 |
| One core per node, no restart | 134 |

The first guess was that the shutdown causes the delays. They come with the start: the stale-disk guard resumes each replica in a new term, which deposes its leader.
That election took 20 to 230 ms, and the client's growing probe intervals nearly doubled it.

## Open

- The goal is missed in four of the seven runs with fast probes, by 4 to 32 requests each. In the run of 389 ms, a leadership returned to a node that was still starting its
  other replicas. A leader with recent commits that waits 5 s after its election before it hands back gave 220 ms against 325 ms, in one run each. That is within the noise,
  and it left the leaders unsettled after a split, so it was not adopted.
- The second build differs only in its version number. No format has yet been gated by the active version.
