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

### The version of a new cluster

At first a new cluster started at `MINIMUM`. With version 9 that would have left every new user with the bugs of version 8 until a `finalize` for an upgrade that never happened.

| Option | Verdict |
|---|---|
| A node with an empty disk starts at `LATEST` | Wrong: it may be a replacement in a cluster that can still go back |
| The controller finalizes by itself while it has no table | An upgraded cluster can be empty too, and the first writes would race with it |
| **`cluster.properties` records `founding_version`** | Chosen. Nodes and clients know it before their first message. The catalog adopts it from the first command, so no epoch changes |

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

An earlier try, in which a leader with recent commits waited 5 s before it handed back, gave 220 against 325 ms in one run each, and left the leaders unsettled after a split.

## Cold nodes

Those runs hid the worst case. A node with over 256 MB of data starts the warm-up of its passes at the moment when it gets its leaderships back, with all code still interpreted. Two changes:

- A follower says that it is starting, and gets no leadership back, until it has read 400 rows of each large table on each shard. It is not `up` before that either, so the next node waits.
- After a restart, the warm-up of the passes waits until the node has seen no election for a while: 10 s in the first four rows below, and now 20 s.

Three nodes with 2.5 million rows, one core each, 1,000 requests/s, and a machine load of 40 to 90. The slowest request of each rolling restart:

| Variant | ms |
|---|---|
| Neither change | 1,216, 1,065 |
| No reads before leading | 931, 342 |
| No wait of the warm-up | 431, 377 |
| Both | 201, 202; later 360, 358, 321 |
| **Both, with 20 s** | 346, 301, 330 |
| And the compiler threads at nice 10 | 257, 641, 152 |

During the run of 641 ms, a probe's `fsync` on the shared disk took up to 275 ms. The lower compiler priority made a rolling restart take 49 to 67 s instead of 35 to 38 s, and its effect on a cold pass
is [doubtful](../measurements/compilation-in-a-pass.md), so it was not adopted. One core is not enough: the compiler keeps it busy, and the median request takes 5 to 9 ms instead of about 1.

`bench command --rate 500 -- fdrepair cluster restart` on three nodes with 1.5 million rows, to and from a build of the next version. No request failed, and no write was lost.

| Cores | Slowest request, ms |
|---|---|
| Four for the nodes, the client and the command | 271 (upgrade), 218 (back), 277 (same build). Before the changes, with 2.5 million rows: 409, 526 |
| All 32, at a load of 190 | 117 (upgrade), 92 (back), 115 (same build), 113 (upgrade) |

## Open

- The goal of 250 ms holds where a starting process does not take the others' cores, and is missed on one core per node. [Separate two-core machines](../measurements/rolling-restart-on-machines.md) were measured later.
- Each start still deposes the leaders of the node's groups once.
