# The controller at 1,000 nodes

## Problem

No operation had completed on 1,000 nodes. The runs below use 100 two-core machines with 10 nodes each
(`--memory 400m`, `-XX:TieredStopAtLevel=1`, TLS), so a node has 0.2 cores, the controller's leader included.

## Steps through delegates

The leader called every shard for every step: first all 2,000 at once, then 64 at a time. On 400 machines
prepare and commit took 2.4 s that way. It now calls about √n delegates, each of which calls the leaders of
about 2√n shards. Steps are idempotent, so a failed delegate is replaced by the next node, and the protocol
is unchanged. A job's start and its polls still go to each worker, 32 starts at a time, because the poll is
also the failure detector.

## The first run collapsed anyway

We had blamed the leader's fan-out. With delegates the markers succeeded, but 20 s into the load the
controller lost its leader, and the load had not finished a minute later. Ordinary nodes went from 64 to over
670 sockets. The traffic came towards the controller:

- Each of the 2,000 shards asked for the load's decision when it opened, and every node did so every 2 s.
- A call that is 200 ms overdue probed all five controller replicas up to 20 times a second.
- While it probed, it fetched the shard map from a random node twice a second, each time over a new TLS
  connection. So did a failed heartbeat.

These changes were made together, and have no separate measurements:

| Change | Effect |
|---|---|
| Only a repeated load attempt asks for the decision on opening. The poll interval grows with the node id | About 40 polls per second in place of 500 |
| The shard map comes from four nodes that change slowly | One new connection per 10 s |
| Heartbeats bypass the leader search, and go to all replicas after a failure; 200 per second in all | No replica gets more than a healthy leader |
| Heartbeats and job polls use the bulk connections | They and their handshakes stay off Raft's thread |

## Result

One run, with the coordination code of `e3d2246`. It was the third pass of these processes.

    fdrepair bench --cluster DIR --rows 10000000 --cores 200 --write-rate 1000 --read-rate 500 \
        --audit-rows 200000 -P placeholder-share=0.0075

The load took 26.7 s, the pass 62.9 s in one attempt, and `verify` 22.8 s. All checks passed, and the
controller kept its leader throughout two loads and three passes.

| Part of the pass | Seconds |
|---|--:|
| Snapshot, open | 0.24, 0.47 |
| 184 rounds of computation and exchange | 58.7 |
| Stage, prepare, commit | 0.42, 0.22, 1.29 |
| The rest: starting and finishing the workers, controller records | 1.5 |

The leader had 3,186 sockets, and the nine other nodes on its machine 114 to 150. In an earlier pass it used
0.15 cores, against 0.08 when idle; a worker beside it used 0.06 and 0.02. With 10,000 rows per node, headers
and three hops make 515 bytes per row.

The benchmark's client first shared a machine with 10 nodes. It fell behind, probed every shard's leader
again and again, and ended with 4 million queued probes. The run above had its own client machine.

Not repeated: 400 processes on one machine, which once needed three attempts.

## With logical workers and failures

Question: does a pass commit on 1,000 nodes while some of them are killed, now that each node has two workers, logs its messages and can be replayed? One machine
holds only 40 such nodes, and the earlier collapses appeared only at the full count. The test is that of `bench/many_nodes.py`, on 100 machines.

Single runs of `584a31d4` with seed 63013, 10 million rows, 1,000 writes/s and `--tuning balance=true`. They cost 35 core-hours.

| Run | Result |
|---|---|
| With hedging, and no fault | **Collapsed.** Nearly every node started two standbys in the first round. The two sampled machines had 18,000 and 25,000 TCP connections, and shards lost their leaders. A second attempt began after 124 s, and we aborted it |
| Without hedging (`move=false`); three nodes killed 51 to 56 s into the pass, in the inference | Committed in **one attempt** after 125 s, with no failed request. All checks passed |

With ten nodes on two cores, any node can seem late to its neighbors, and each standby adds load. No run without a fault was completed, so the kills' cost is unknown.
