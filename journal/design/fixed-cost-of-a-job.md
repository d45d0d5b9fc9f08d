# The fixed cost of a job

## Problem

On 400 idle nodes, a full pass over 80,000 clean rows and one rule took 5 s in 23 rounds, and shipped 81 MB. The simulator reproduces the rounds, and the bytes
without framing and TLS: 76 MB. With a counter on its transport, they were:

| What | MB | Why |
|---|--:|---|
| The screen's eight rounds | 51 | Each of 160,000 pairs sent 8 bytes of padding and a length per partition, over three hops. Four rounds had nearly no data |
| The survey of replicas and indexes | 11 | Every node got every node's report, although a small pass uses none |
| Six rounds without data | 9 | A hub's message had 3 bytes for each empty pair, and a flag for all receivers was copied for each |

Each job also called 38 peers per node, to open the connections of bundles that it never sent. Those calls and their responses were 55% of the exchange's messages, and on a cold
cluster 15,200 TLS handshakes. The coordinator made four calls to every worker, the first two 32 at a time.

## Changes

The figures are the simulator's at 400 nodes, for that pass. Each row includes the earlier ones. Messages are those of the job and its exchange.

| Change | Rounds | MB | Messages | ... of the busiest node | Connections | Raft calls |
|---|--:|--:|--:|--:|--:|--:|
| Before | 23 | 75.8 | 62,100 | 1,697 | 15,941 | 6,300 |
| Empty pairs take no space, and runs of equal payloads are sent once. The survey is withheld. Only missing connections are opened, and those of bundles only by a large job | 23 | 7.2 | 29,400 | 1,619 | 1,538 | 6,200 |
| A sparse table sends whole fingerprints, and gets no size index. A pass without shared decisions skips their replies | 13 | 4.9 | 18,000 | 1,609 | 1,538 | 5,900 |
| Delegates start, poll and release the workers. Only logical workers update the followers, and the commit's count has no read barrier | 13 | 4.9 | 18,000 | 574 | 1,159 | 3,600 |
| The prepare step stages empty patches, and a sparse table has no sample | 10 | 4.7 | 14,600 | 460 | 1,159 | 2,800 |

Of the remaining bytes, 3.9 MB are the table's 80,000 tuples and their replies, three times over. With 100 rewrites, the first pass of a cold cluster went from 121 MB over 16,100 connections to 16 MB over 1,400.

### On real nodes

400 nodes on 50 two-core machines ran eight such passes with each build. The newer one also has the other changes of 0.3.1.

| | First pass, s | Later passes, s | Rounds | MB |
|---|--:|---|--:|--:|
| 0.3.0 | 20.0 | 4.6, 3.8, 3.9, 4.0, 4.0, 3.9, 3.3 | 25 | 95 |
| `6a789189` | 3.9 | 2.5, 1.6, 1.2, 1.5, 1.4, 1.5, 1.6 | 10 | 5.2 |

**The goal of a tenth of the bytes is met, and that of a fifth of the time is missed:** the medians differ 2.6 times. Only the first pass gains 5 times. In the last pass, the three Raft steps took 0.47 s and the ten rounds 1.0 s, whereas a fifth
would be 0.8 s in all. We had expected about 50 ms per round, and they took 100 ms. How much of that is the network, and how much the interpreter on shared cores, was not measured.

36 nodes with TLS and without the optimizing compiler shared four cores of a machine whose load average was 77 to 146. By mistake, two or three simulator processes ran on the same cores throughout. The table had 1,200 clean rows, so that it was sparse as well. The builds are one commit with and without these changes, and alternated as new clusters.
Each cell has three clusters. The later passes are the median of seven.

| | First pass, s | Later passes, s | Rounds | KB |
|---|---|---|--:|--:|
| Without | 19.1, 13.7, 12.4 | 2.75, 2.38, 2.36 | 22 | 675 |
| With | 11.8, 13.0, 9.7 | 1.70, 1.57, 1.87 | 9 | 84 |

That is 1.3 to 1.6 times as fast. The costs that grew with the square of the nodes are small at 36.

A first and an indexed nightly pass over 3.4 million insurer rows on four nodes had the same rewrite logs in both builds. 352 new seeds of the simulator passed, one of them (731088) only in a rerun: on the busy cores it had exceeded the limit of 300 s, and then took 190 s. On 36 simulated nodes, 60 passes survived a fault during the delegates' calls.

Two fault tests began their fault at a fixed message, which the shorter passes no longer sent. `BrokenLinkTest` now uses two earlier ones, and `IndexCopyTest` shares of a dry run's messages.

### Runs instead of a broadcast call

A follow-up flag, a split group's summary and the table's sample are the same bytes for every receiver. An explicit broadcast would have changed every exchange and its callers. `PayloadBundle` instead merges equal
payloads at consecutive indexes, in the messages of hubs, of bundles and between the hosts of logical workers, and such a payload is compressed once. A flag that all workers send costs a few bytes per message.

### Connections

| Job | Outbound connections per node, at 400 nodes |
|---|--:|
| Small | 1; a hub 38 |
| With a round of over 26 KB per worker, or over 150 KB while the bundles' connections are missing | 38 |
| With over 16 KB per pair | 399, which the keep-alive opens before the job if the table is large |

A hub used to hand over its role at a difference of 30 ms, and its successor then needed 76 handshakes within the next round. Each missing connection now adds 50 ms to that threshold. That constant is an estimate, and the change has no measurement of its own.

Bundling larger payloads while their connection is missing would avoid the 160,000 handshakes of a first pass over a medium table. It was not built: a receiver holds the bundles of both hops, so its largest rounds would need twice the memory.

### Delegates

| Option | Judgement |
|---|---|
| A tree of coordinators | Failure detection would need a second protocol for the loss of an inner node |
| Take the process's identity from its heartbeat, instead of a call | Saves one of four calls, and loses an attempt to a heartbeat that predates a restart |
| **Delegates make the calls, and the coordinator repeats each one that has no response** | All calls are idempotent, and only the coordinator's own calls lead to a verdict |

The cost: within a job's first 2 s, a paused or unreachable worker is lost up to 4 s later. A longer job is polled directly from then on, because the lateness of each poll is the evidence for [a busy cluster](overload-and-failure-detection.md).

### Empty patches

Any shard's prepare step could treat a missing patch as empty, which would spare every small pass most of its stagings. That would remove the check that each shard has its attempt's patch, so only a pass without any decision does it.

### Rounds that mix routes

In the nightly pass on 64 machines, 7 of 87 rounds had both workers that used bundles and others that did not. Those forwarded only after the hubs' three hops, and now start with the first bundle that they receive. A worker with few receivers
sends to them directly, instead of making all workers send 38 bundles. Both are estimated at 10 ms per affected round on 64 machines and 25 ms on 400, and were not measured alone.

## What the nightly pass can gain

Little, on 64 machines. In a pass of 28.2 s there, the snapshot, the prepare step, the commit and the controller's records took 0.41 s, and a round without work about 12 ms. The transfers after each round's slowest node added up to 2.4 s. Half of that was in five
rounds of 4 to 18 MB per node, which a slow node must compress and encrypt.

With these changes and the others of 0.3.1, a pass of 17.7 s on other machines had 2.2 s of transfers: 0.9 s in 7 direct rounds, 0.6 s in 27 with bundles, and 0.7 s in 78 of hubs alone. Its timeline has 3.1 s of late starts, but the machines' clocks
differed by up to 125 ms, which inflates that figure. After subtracting each node's offset, the last node left a round 1.2 s after the median one in all.

| Not built | Estimate |
|---|---|
| Other limits for bundles | At 0.24 ms of CPU time per packet, bundles and direct messages break even at 24 to 28 KB per pair. The limit is 16 KiB, and bundles need more memory |
| No compression | It takes 3.5% of a node's CPU time, and halves the packets, which cost about as much |
| Decoding each message as it arrives | Only the nodes that wait would gain. The slowest has no idle time |
| Hubs that forward on the network thread | Saves two wake-ups per round, but runs the combiners on the thread that answers the coordinator |
| Compressing the survey of an indexed pass | It is 83 KB at 400 nodes, and so still 33 MB in all. One round of about 20 ms |
| Counting the superseded rewrites at normal priority | A low-priority task may hold the lock under which they are derived, which probably explains [the earlier failure](pass-coordination.md#fixed-cost) |

## What stands in the way

A profile of 36 real nodes is flat: the workers had a tenth of the samples, and most of their code still ran in the interpreter. Raft's three steps on six replicas per node had over a third, together with its heartbeats.
Those steps are the marker, the prepare and the finish, and each is needed for the pass to be atomic. The ten rounds are the survey, the plan, two for the screen, three for the count, the rewrite limit, the decisions and the recheck.
