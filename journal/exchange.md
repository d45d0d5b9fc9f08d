# The exchange between workers

## Problem

A pass has about 180 collective rounds, and most carry a few bytes per pair of workers. Sent directly,
a round costs a worker n - 1 messages, and a 1,000-node cluster a million connections.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Programming model | Every worker runs the same blocking function. The simulator runs such tasks as coroutines. | A state machine per step would have split each algorithm at every round. |
| Small payloads | Above 24 workers, payloads of up to 2 KiB take two hops over a grid: about 2√n messages per round. | Relaying everything would double the shipped bytes. |
| Large payloads | Sent directly. A flag in the grid message tells the receiver to expect one. | Agreeing on the route first would cost another round. |
| Reliability | Each chunk is acknowledged and repeated. | One-way messages halve the packets, but a reset connection between two live nodes would stall the round until the pass's timeout. |
| Isolation | Pass, bulk and interactive traffic have separate connections, and interactive traffic has its own threads. At most 4 MiB per worker is unacknowledged. | On one connection a Raft heartbeat would queue behind megabytes. |

The rejected options were reasoned about, not built, and the thresholds were not tuned.

## Measured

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
  machines failed for longer than that, and a new attempt with the same workers gains nothing. It is now
  repeated 100 times.
