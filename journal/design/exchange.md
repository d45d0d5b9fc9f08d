# The exchange between workers

[fixed-cost-of-a-job.md](fixed-cost-of-a-job.md) has the later changes to the messages and the connections.

## Problem

A pass has about 180 collective rounds, and most carry a few bytes per pair of workers. Sent directly,
a round costs a worker n - 1 messages, and a 1,000-node cluster a million connections.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Programming model | Every worker runs the same blocking function. The simulator runs such tasks as coroutines. | A state machine per step would have split each algorithm at every round. |
| Small payloads | Above 24 workers, payloads of up to 16 KiB travel in bundles, by Bruck's algorithm: two hops up to 576 workers, then three. | Bundling everything would double the shipped bytes. The earlier two-hop grid needed 62 messages per round at 1,000 workers; this needs 27. |
| Large payloads | Sent directly. A flag in the bundle tells the receiver to expect one. | Agreeing on the route first would cost another round. |
| Reliability | Chunks are acknowledged and repeated. A message of up to 4 KiB is first sent without an acknowledgement, and repeated unless the next round ends within 0.4 to 0.8 s. | With one-way messages alone, a reset connection would stall the round until the pass's timeout. |
| Connections | A job over many rows connects to all workers, 32 at a time, while it computes its first round. Its own gain was not measured. | Connecting at start-up would cost a million idle connections at 1,000 nodes. |
| Isolation | Pass, bulk and interactive traffic have separate connections, and interactive traffic has its own threads. At most 4 MiB per worker is unacknowledged. | On one connection a Raft heartbeat would queue behind megabytes. |

## The cost of a round

`bench.exchange.ExchangeBenchmark` on 100 two-core machines with TLS. Each range covers consecutive means of 15
rounds, in milliseconds. The variants ran one after another, not alternately.

| Bytes per pair | Grid, bundles up to 2 KiB, all acknowledged (`c6dc393`) | Now, radix 10 | Radix 5: three hops, 11 messages | Direct |
|--:|--:|--:|--:|--:|
| 8 | 19-25 | 14-17 | 16-40 | |
| 4,000 | 74-84 | 33-40; 20-23 with a pre-touched heap | 33-48 | 34-39, one-way, pre-touched |
| 8,000 | | 31-35, pre-touched | | |
| 9,000 | | | | 70-82, pre-touched |
| 16,000 | 77-90 | 102-151 | | |
| 32,000 | | | | 72-85, pre-touched |
| 128,000 | | | | 165-239; with a 32 MB window 213-237, both pre-touched |
| A reduction | 11-14 | 10-14 | 19-22 with a fan-in of 5 | |

So a hop costs about 3 ms, an acknowledged message 0.7 ms, a one-way message half of that, and a byte 10 ns.
By these costs bundles win up to about 30 KB per pair. The 16,000-byte row disagrees, probably because that
run touched its heap pages for the first time; it was not repeated. The limit is 16 KiB because bundled
bytes are shipped twice.

Deeper trees lose, for reductions and for bundles: hops cost more than we assumed. A tree for rounds in which
few workers have data was therefore not built. A larger window gains nothing. Extrapolated to 400 machines, a
small round takes 20 to 25 ms and a direct one at least 0.3 s.

## Measured with the grid

- On 400 machines a small round costs about 60 ms: the class stage of a 20-million-row pass took 3.94 s
  for 64 rounds. On 4 machines it took 0.50 s for 73 rounds.
- The first large round on 400 machines opens 160,000 TLS connections. With compilation, that made the
  screen of the same small table take 17.5 s and 70 bytes per row. Connections then stay open.
- When one of 400 machines lost its network links, its peers kept repeating chunks, and the attempt was
  given up only about 45 s later. The coordinator now ends an attempt when a worker has been silent
  for 8 s; see [pass-coordination.md](pass-coordination.md).

## Wrong guesses

- Writes seemed to wait 1.4 s on an idle 400-node cluster while reads took 15 ms. The load generator's
  single sending thread had fallen behind, and open-loop timing charged that to the cluster. It now uses
  a thread per 5,000 requests/s.
- The benchmark first generated each row on an arbitrary node and sent it to its shard. The nodes spent
  over a third of their time in the kernel, and 160 million rows took about 200 s on 16 machines. Now each
  shard's leader hashes every id and generates only its own rows: 137 s, together with a faster segment
  builder.
- A chunk was first given up after 20 tries, about a minute. On 400 machines, single links between live
  machines failed for longer than that, and a new attempt with the same workers gains nothing. Requests
  are now relayed; see [broken-links.md](broken-links.md).

## Fewer acknowledgements, and open connections

These changes follow from the costs above. None has been measured by itself on separate machines.

- At 400 workers a bundle exceeds 4 KiB from 200 bytes per pair on, and its acknowledgement doubled its cost.
  Messages of up to 64 KiB, and 4 MiB per round, are now one-way. The estimate is 13 ms for each such round.
- After a round with over 0.4 s of computation, the previous round's one-way messages were all sent again. The
  sender now asks whether a message is missing.
- A node with a large table pings each peer once in 24 s. That moves the first pass's 800 handshakes per node,
  at 400 nodes, out of the timed section, and keeps idle links from being forgotten. The estimated cost is 1.2%
  of a core at 400 nodes and 3% at 1,000. The coordinator's calls use the same connections.

Copies were left alone: by estimate they cost under 1 ns per byte, against 8 to 27 ns in the network. Encoding a
patch's decision records in parallel gained nothing (staging 156,000 rewrites per node took 0.55 and 0.68 s before,
and 0.56 and 0.63 s after, on a shared machine), and was removed.

## Hubs

About 70 rounds of a nightly pass are nearly empty. With bundles, each of 400 workers sends and receives 38 messages in each, and the
round takes as long as the slowest machine needs for those: by the costs above 20 ms on the median machine, and 40 ms at 0.4 of its speed.

| Option | Judgement |
|---|---|
| **The fastest worker of each group of √n forwards everything small, and the reduction** | Chosen. Three hops and the same 38 messages, but only on 20 fast machines. The cluster sends 1,140 messages instead of 15,200 |
| Choose the route from the previous round's size | A wrong prediction costs a round |
| Each worker chooses for its own payloads, and the hubs tell all whether anyone uses bundles | Chosen. A large round pays only the hubs' messages, beside its own. A round with few large senders takes both routes in sequence |
| A reduction tree beside the bundles | Replaced: it had four hops, and its inner nodes were fixed, however slow |

Up to 24 workers there is one hub, which lowers the messages of a small round among 16 from 240 to 30.

With 64 workers in one process over loopback, three alternating runs of 150 warm rounds, the CPU time of all workers per round with a reduction:

| Bytes per pair | Bundles and tree (`6ed3589`) | With hubs (`29f05e2`) |
|--:|--:|--:|
| 8 | 59, 61, 56 ms | 23, 21, 21 ms |
| 4,000 | 139, 125, 123 ms | 142, 136, 129 ms |

## Compression

A nightly pass ships cell values, and the machines' tunnels carry a byte in about 25 ns. One worker's payloads from a run with 7.5 million
insurer rows on five nodes were cut to the sizes that larger clusters would send. Times are thread CPU time for both directions.

| Payloads | Size | zstd level 1: size ratio, ns per byte | Level -1 |
|---|--:|--:|--:|
| Nightly pass | 2 KB | 0.55, 9.8 | 0.68, 6.1 |
| | 8 KB | 0.49, 6.5 | 0.62, 4.7 |
| | 64 KB | 0.49, 4.9 | 0.59, 4.2 |
| First pass | 64 KB | 0.76, 2.7 | 0.82, 2.2 |
| Index build | 64 KB | 0.94, 1.1 | 0.96, 0.7 |
| `verify` | 64 KB | 0.92, 2.0 | 0.93, 1.5 |

Level 1 saves 13 ns for 5 in the nightly pass, and breaks even on hashes, so it needs no switch per round. Nodes on loopback addresses
do not compress. The native library needs no warm-up; a node that cannot load it decompresses in Java.

On 64 machines at `c2dae0b`, the nightly pass shipped 8.8 bytes per row. Its transfers took 2.6 of 20.8 s on one node: 86 hub rounds at a median of 9 ms,
23 bundled ones at 17 ms and 6 direct ones at 173 ms. The rest was [the slowest worker's computation](work-balancing.md#what-predicts-a-nodes-speed).
A tree for the three reductions of 57 to 92 KiB, and retransmission at the receiver's request, were estimated at under 0.5 s each on 400 machines, and not built.
