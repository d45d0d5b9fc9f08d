# Packets and wake-ups of a few requests

## Problem

On two-core machines, 50 writes/s and 12 reads/s per node starved the pass on the slowest ones. The aim was half of the packets and CPU time per request, and nearly none for idle groups. **Both were missed.**
Wake-ups fell by a quarter, CPU time by 11 to 25%, and packets by 2 to 3%.

[An earlier round](../measurements/request-cost.md) had already removed the messages with the commit index, the heartbeats to a follower that has just had an append, and the second follower's share of each write.

## What a node spends

On 64 machines without a job, the median node's request threads took 0.10 of a core, and those of the slowest 0.15. A regression over the machines' samples of 2 s gives the CPU time outside the node, which is mostly the network's tunnel:
**0.24 ms per sent packet, and nothing measurable per byte.** So the packets take another 0.06 of a core. In the pass, the slowest three machines gave about 0.25 of their two cores to requests, and 0.8 to the pass.

The other figures are from four to eight local nodes with TLS, on four cores of a shared virtual machine, where the same work takes 1.5 to 3 times as long. Old and new ran at the same time on the same cores, unless noted.
Packets are the sockets' segment counts (`ss -ti`), and wake-ups are the threads' time slices (`schedstat`).

| Packets that a node sends per second | Idle | 62 requests/s |
|---|--:|--:|
| Responses to the client | | 62 |
| Appends and term checks that a request waits for, and the answers to other leaders' | | 125 |
| Heartbeats, hedges, the second follower's batches, and the controller's heartbeat, with answers | 22 | 15 |
| Bare TCP acknowledgements of answers | 11 | 41 |
| Other bare acknowledgements | 0 | 5 |
| **All** | **33** | **248** |

Three quarters of these are the protocol's minimum. But a write woke a thread about 16 times, and only 11 of those are needed: two network threads for three messages, their hand-offs to the group's thread, and three waits in each of two fsyncs.

## Changes

| Change | Its own gain, per node and second |
|---|---|
| **A group's thread waits for its own timers** (`TimedExecutor`), and a read's hedge uses the network thread's. A timer that is set and cancelled then wakes nobody | The timer thread: 134 to 26 wake-ups, and 9.2 to 4.3 ms |
| **A small frame is written by the thread that has produced it** (`DirectWriter`). A call gets its timeout only if it is still open when the event loop next wakes (`LazyTasks`) | The network thread: 390 to 210 wake-ups, and 66 to 43 ms. The groups' threads take 11 ms more |
| Huge pages also for heaps under 768 MiB, and so for their compiled code | 346 to 320 and 340 to 305 ms, without the optimizing compiler |
| A read asks the follower that gets the writes | 41 to 33 bare acknowledgements. Three samples of one run each, not simultaneous |
| No flush at 64 KiB of a large call | 7.3 to 6.7 packets per call of 230 KB; none at 70 KB |
| The stall monitor keeps its management beans; no leak detector in a node | 6% of an idle node's profile; 2% of the network threads' in a merge. Not measured again |

| Per node and second, old and new | CPU, ms | Wake-ups | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| The first two changes, G1 and the optimizing compiler, two samples | 146, 157; **129, 134** | 1,058, 1,182; **786, 841** | | |
| The same at 250 requests/s, one sample | 365; **358** | 3,382; **2,852** | | |
| All but the stall monitor, without the optimizing compiler, three runs | 349, 316, 318; **260, 256, 259** | 1,078, 980, 1,049; **820, 799, 837** | 38, 126, 102; **29, 101, 83** | 376, 315, 243; **292, 305, 216** |
| The same, idle, one sample | 42; **36** | 152; **126** | | |

The last two rows had a round trip of 2 ms and saturated cores, at a load average of 180. Their latencies show only the direction.

**Costs.** Each replica keeps a thread. The first frame of a burst gets a packet of its own, and a faster node batches less: in two of those saturated runs the new nodes sent 6 and 11% *more* packets.
Frames that are under 1 ms apart, on one connection or from one thread, still go through the event loop, which combines them. So do those of background threads, which must not hold a lock that the event loop needs.

## On 64 machines

One run of each build, in this order within 40 minutes, with 3,200 writes/s and 800 reads/s from one client. The builds also differ in their jobs. CPU time and packets are the nodes' means over 18 s before each merge.

| | Request threads, % of a core | Packets/s | Write p50 and p99 by day, ms | ... in the pass |
|---|--:|--:|--:|--:|
| `7aff034e`: the first three changes, without the limit per thread | 8.8 | 260 | 10.6, 27 | 9.3, 35 |
| 0.3.0 | 10.0, 10.2 | 271, 304 | 6.9, 17 | 8.4, 37 |
| **`7bcbdc2e`: all changes** | **8.8, 8.9** | **257, 273** | **5.6, 20** | **6.5, 31** |

**The first build's latency was a regression, whose cause is not proven.** Reads and writes were equally late, and the leaders sent no more packets, as hedges would have made them. So the delay was probably on the client's side.
It was gone with the limit per thread. But the reads' thread was far from busy, so a stall of the client's machine would explain it too. The p99 by day is 3 ms above that of 0.3.0, in a window of 10 s.

## Wrong guesses

- **That a quiet connection was reason enough for a direct write.** A client thread that sent 4,000 calls/s to 32 nodes then made all of their system calls, at 64 µs per call instead of 39. With the limit per thread it takes 40.
- **That wake-ups were most of the cost.** A quarter fewer saved an eighth. The profile is flat, and half of it is in user code that runs once every 16 ms, presumably with cold caches: writing a frame of 200 bytes takes 0.1 ms.
- **That bulk transfers suffer from small socket buffers or from BBR's pacing** on a link with segments of 60 KB. Eight transports sent 3 MB to each other through a TUN device with that MTU and a round trip of 2 ms. Packets per call:

  | | 70 KB | 230 KB | 1 MB, on a new connection; a used one |
  |---|--:|--:|--:|
  | Default, with BBR | 4.1 | 7.1 | 31; 27 |
  | CUBIC | 5.0 | 8.8 | 33; 32 |
  | Receive buffers of 4 MB from the start | 4.1 | 7.3 | 27; 26 |

  The times did not differ beyond the noise. A call has two packets of overhead and 1.5 per segment, so the gain is in larger calls, and not in the transport.
- **That copies and TLS matter in the merge.** On 64 machines all copies of the network threads were 1% of the node's samples, and the cipher 0.3%. We then let the decoder fill a large frame's array as the bytes arrive,
  and TLS encrypt 128 KiB per call. Calls of 400 KB took 1.52 to 3.32 ms of CPU time per MB on both ends, 1.38 to 2.87 with the first change, and 1.43 to 2.91 with both, in eight simultaneous samples whose means fell by 9 and 12%.
  That would be 0.2 CPU-seconds of a node's merge. **Not kept:** a slow node would hold the partial frames of all its 399 peers on its heap.

## What stands in the way

| Option | Why it was not built |
|---|---|
| Batching requests | A shard gets one every 32 ms. Half of the packets would take a delay of that order |
| All groups' messages to a peer in one packet | A node's two leaders have four different followers |
| No acknowledgement of an answer | Linux sends one unless the caller writes again within 40 ms, and no socket option raises that. It is an eighth of the packets |
| Fewer hedges | They are at most 7% of the packets, and bound the p99 |
| One heartbeat per pair of nodes, for both directions | It would save 13 of an idle node's 33 packets, with a new message. But a heartbeat of a shard that has had a write carries that write, so it saves nearly nothing at either size of the benchmark |
| No heartbeats in idle groups | A failover within 2.25 s needs a message between the same nodes anyway |
| Raft on the network thread | It would save 3 of the 11 wake-ups. An fsync or a page fault would then stop the liveness checks, which tell a busy node from a lost one |
| Taking leaders off a machine that is short of CPU time | It would return an eighth of the slowest machines' cores, if they could be [predicted](placement-by-availability.md#not-built). Those already send 190 to 240 packets/s against about 260, probably because leaders prefer their other follower |

**Tests.** `ThreadTimedExecutorTest`, `DirectWriterTest`, `NettyTransportTest.callOnAQuietConnection…`, `ReplicationTest.readAsksOnlyTheFollower…`.
