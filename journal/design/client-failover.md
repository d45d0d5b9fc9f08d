# Client failover and retried writes

## Finding the new leader

A killed leader refuses connections, so the client moves on at once. A paused or partitioned leader
says nothing. Shards must take writes again within 3 s, of which the election needs about 2.

| Option | Result |
|---|---|
| A short timeout per attempt | Not built. It would cut off long polls, load blocks and selective scans, and repeat every request when the cluster is merely slow. |
| Send a copy of an overdue request to the other replicas | Not built. It triples the traffic under overload. |
| Probe the replicas every 200 ms while a response is overdue, and move when another one leads | Chosen. One small probe per group serves all waiting calls. |

In the first runs of the process fault suite, the slowest write took 2.3 to 2.4 s after a kill and 2.1
to 2.3 s after a pause, so a silent leader costs no more than a dead one.

The suite also found a case that the client cannot fix. A leader that could send but not receive kept
its followers from starting an election until it stepped down, and writes waited 3.3 and 5.4 s. The Raft
adapter now announces the step-down.

## The retry storm

At first a refused call tried the other replicas in turn, by itself, every 160 ms. That is harmless in
a failover of 2 s. When all 9 machines of a cluster lost power under 20,000 writes/s, the waiting calls
piled up, and writes resumed only after 23 s. Some calls overran their 15 s timeout by 5 s, which showed
that the client itself was saturated.

Calls now wait for one search per group, so the traffic no longer depends on their number. Measured with
`testkit/run fault.FaultSuiteMain --faults 2 --nodes 3 --kinds CLUSTER_RESTART --writes-per-second 4000`,
alternately, while other work kept the machine's load average between 55 and 90:

| Retries | Slowest write, including 5 s of downtime, s |
|---|---|
| Each call by itself | 22.2, 24.3, 14.3 |
| One search per group | 20.7, 15.8, 11.1 |

Every pair improved, but the spread between runs is larger than the gain.

## Applying a retry once

Each shard keeps the responses that a client may still ask for, as part of its replicated state.

- Expiry by time was rejected, because one leader with a wrong clock would discard every session.
  The shard evicts the least recently used of 4,096 clients instead.
- After an eviction, the shard must not execute a retry that it may have executed before. The first
  rule trusted a new session from its first sequence number on. That is wrong: write 6 can be executed
  and evicted before a delayed write 5 opens the new session.
- Now each write carries a log position that the client had seen before its first attempt. A retry is
  executed only if no evicted session wrote after that position. Otherwise the client gets
  `OUTCOME_UNKNOWN`.

## Failovers that took over 3 s

| Cause | Wait | Remedy |
|---|---|---|
| A follower was downloading a file from the leader when that became silent. The new leader needed the follower to commit, and the download had to time out first. | 5.2 s in the fault suite, up to 15 s per file | A follower aborts the downloads whose source is not its leader. |
| Prepared shards ask the controller through a relay node, so that it has √N callers and not N. The first version left the primary relay after 150 ms. If the controller's leader had failed and was also the secondary relay, they waited for that call's timeout. | 4.2 to 4.5 s, in 3 of 88 faults | The primary's late answer still counts. |

The simulator found neither, because it checks no latency. The relay's own gain was not measured.

## The probe storm

With 1,000 nodes, a client that once fell behind probed all replicas of 2,000 shards seven times per second, and
never recovered: 4 million probes were queued. A replica now has at most one probe per group outstanding.
