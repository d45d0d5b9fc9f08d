# The CPU cost and the latency of a few requests

## Problem

At 400 nodes each node gets only 50 writes/s and 12 reads/s. They appeared to take 0.6 of its two cores
from a pass, and their p99 latency during the pass was 70 ms or more.

The figures are from five virtual machines of 2 cores at those rates, with TLS and three replicas.
*Lost cores* is the time that two spinning threads at nice value 10 did not get.

## Where the CPU goes

Without any request a machine lost 0.20 cores, of which the idle node used under 0.02. The rest is the
network tunnel's keep-alive traffic and the virtual machine itself. So requests cost 0.36 cores, not 0.6.

The node's profile is flat. Half of it is in the kernel, `fdatasync` is a sixth, and interpreted code is
3%. Each thread wake-up costs 70 to 100 µs, and batching cannot help a shard that gets a write every 40 ms.
Only fewer messages can.

## Fewer messages

- A write or a read's term check goes to one follower, and to the other only after 7 ms without an answer.
  The second follower gets its entries with the next heartbeat.
- An append is a call. As two one-way messages on two connections, the append and its response each needed
  a separate TCP acknowledgement.
- A read no longer visits the group's executor before its term check.

They were measured together, in three alternating runs of 10 s after a warm-up at ten times the rate. Each
figure is the mean of five machines.

| | Lost cores | Of which requests |
|---|---|---|
| Before (`d9c8220`) | 0.56, 0.55, 0.58 | 0.36 |
| **With the three changes** | **0.45, 0.50, 0.47** | **0.27** |

We had expected to save a third or more. Packets halved, but the leader's wake-ups remain. The price is that a
write has only two copies for up to 450 ms, and that a slow preferred follower costs 7 ms once.

Closed-loop throughput did not change beyond the noise. `AccessBenchmark --seconds 3 --rounds 2` with three
nodes and the client on one 8-core virtual machine, in thousands per second:

| | Reads | Writes |
|---|---|---|
| Before (`d9c8220`) | 47, 46, 41 | 15, 14, 13 |
| One hedge timer per request (`6847a34`) | 54, 43, 40 | 15, 12, 11 |
| **Shared hedge timers** | **60, 42, 49** | **15, 11, 17** |
| ... and one network thread in the client, not four | 47, 42, 44 | 17, 11, 17 |

## Latency during a pass

With 10 million rows per node, G1's young pauses of up to 117 ms gave a write p99 of 97 ms. The runs below
use ZGC, in order to see the other causes. Three alternating dry runs each, write p99 in ms:

| Variant | p99 |
|---|---|
| **Exchange window 4 MiB, 8 download chunks, hedge after 7 ms** | **40, 36, 33** |
| Window 768 KiB, 2 chunks | 36, 32, 35 |
| ... and hedge after 4 ms | 34, 34, 32 |

That gain is within the noise, and a small window could slow a large cluster's exchange, so nothing changed.
On a table with few violations, `SCHED_IDLE` for pass threads gave 41, 43 and 35 ms, and `SCHED_BATCH` with
20 ms slices 41, 42 and 39, against 47, 29 and 30 for the nice value alone.

A scheduler trace showed why tuning fails: threads that do microseconds of work were "running" for 10 to 25 ms,
so the host was withholding the core. As a lower bound, a script relayed 8 bytes from the client through one machine
to a second, which called `fdatasync` and answered. During the same three passes:

| | p50, ms | p99, ms |
|---|---|---|
| Bare relay | 7.1, 6.5, 7.0 | 29, 25, 26 |
| Reads | 7.1, 6.4, 7.2 | 31, 29, 29 |
| Writes | 7.9, 7.3, 7.9 | 37, 33, 32 |

## Not adopted

- **Preallocated logs.** 150 synced writes per second lost 0.15 cores when appending, 0.15 when overwriting
  and 0.13 with `O_DIRECT`, against 0.09 for the wake-ups alone (one run of 2 s on each machine).
- **One log for all groups.** A node's 100 fsyncs per second last 0.5 ms each, so they rarely overlap. Not built.
- **Coalesced heartbeats** could save part of 0.02 cores. Not built.
- **Raft on the network thread** would remove about a third of a write's wake-ups. Not built: MicroRaft calls
  `fsync` inside its message handlers.
