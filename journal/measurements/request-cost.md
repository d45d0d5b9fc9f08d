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

- **Preallocated logs**, at first. 150 synced writes per second lost 0.15 cores when appending, 0.15 when overwriting
  and 0.13 with `O_DIRECT`, against 0.09 for the wake-ups alone (one run of 2 s on each machine).
- **One log for all groups.** A node's 100 fsyncs per second last 0.5 ms each, so they rarely overlap. Not built.
- **Coalesced heartbeats** could save part of 0.02 cores. Not built.
- **Raft on the network thread** would remove about a third of a write's wake-ups. Not built: MicroRaft calls
  `fsync` inside its message handlers.

## Closed-loop throughput

The target was twice the reads and writes per second of 0.2.0, for 48 threads with one request each. The
profile is flat apart from thread hand-offs: on this virtual machine a `park` and its `unpark` cost about 40 µs
of CPU, and reading the row under 10. A read needs two network round trips and a write also an fsync of 0.6 to
1.3 ms, during which the shard's next writes wait. With one fsync of waiting and one of its own, 48 threads
cannot exceed 18,000 to 40,000 writes/s.

Five clusters of three nodes ran at once on a shared machine with a load average of 50, and one client
alternated among them in slots of 0.5 s. Medians of seven slots: thousands of requests per second, and the nodes'
CPU µs per request. The ranges were about ±20%, so only the CPU column shows small differences.

| Variant | Java reads | Java writes | SQL reads | SQL writes |
|---|---|---|---|---|
| SQL messages are handed over once per socket read | 38.0; 79 | 13.9; 313 | 26.5; 269 | 11.1; 590 |
| **... reads on the network thread, and a preallocated log** | **44.8; 60** | **14.6; 282** | **25.7; 259** | **10.4; 543** |
| ... one batch of writes in flight per shard | 42.9; 58 | 15.5; 260 | 25.7; 263 | 11.6; 549 |
| ... one network thread per group instead of three | 41.1; 48 | 14.3; 255 | 21.8; 214 | 11.8; 466 |
| ... which SQL connections share | 38.2; 44 | 15.5; 254 | 19.7; 210 | 10.4; 433 |

In the second line, one change affects only reads and the other only writes. The first line's change has no
measurement of its own.

- **Reads on the network thread** run under a sequence lock, and repeat on the executor if a command overlaps.
  A page fault there would delay every group, so a read of over 1 ms sends the shard's reads to the executor for
  50 times that long. With one voter a batch of reads completes synchronously, and starting the next one inline
  recursed: over 64 batches deep with 64 readers of one row, and a stack overflows at about 700, after which the
  shard serves no read. The successor of a synchronous batch therefore starts on the executor.
- **Preallocation** gained nothing at 150 writes/s above, but concurrent appends queue for the file system's
  journal. Ten processes took 1,260 and 1,390 µs per `fdatasync` when appending, and 760 and 910 when overwriting,
  with 119 against 73 µs of CPU. A log is truncated before it is sealed, so sealed files are unchanged.
- **One batch in flight** was not kept. Its gain is within the noise, and it moved the queue out of the bound
  on uncommitted entries.
- **Fewer network threads** save CPU but lose throughput. Two-core nodes have one anyway.

On an otherwise idle machine, alternating, by the method of `docs/sql.md`, in thousands per second. The host withheld
CPU time during the first two runs of 0.2.0 and the first of the other, so only the last pair is a fair comparison.

| | Java reads | Java writes | SQL reads | SQL writes |
|---|---|---|---|---|
| 0.2.0 | 15.5, 30.0, 52.8 | 4.5, 13.1, 18.0 | 10.0, 27.6, 30.2 | 4.4, 8.8, 15.0 |
| `38174cc` | 45.0, 64.9, 73.4 | 21.5, 22.7, 23.6 | 43.2, 42.5, 43.2 | 18.8, 21.4, 21.5 |
| Ratio of the last pair | 1.39 | 1.32 | 1.43 | 1.44 |

That includes the [start-up cache's fix](startup-cache-profiles.md), and misses the target. Untried: SQL sessions
that own a blocking socket, which removes two of a statement's four hand-offs; several appends in flight to a
follower, with the fsync on its own thread; one log for all of a node's groups.

## Latency during a merge and its compaction

The target is a p99 of at most twice the idle one. With loads and transfers at background priority (`2f53c394`), 16 machines had
write p99 ratios of 2.2 in the first pass, 2.0 in the merge, 1.5 in the nightly pass and 1.6 in the compaction, over 20.8 ms.

To find the causes, three nodes ran on two cores each of one shared machine, in network namespaces whose incoming links a token
bucket limited to 500 Mbit/s. The command was `bench --nightly --rows 6000000 --write-rate 300 --read-rate 100`. The idle write p99
was 7 to 8 ms, and up to 49 when other work disturbed it. A compaction has only about 250 writes. Each figure is one run's write p99 in ms.

| Variant | First pass | Merge | Nightly pass | Compaction | Merge, s | First load, s |
|---|---|---|---|---|---|---|
| `2f53c394` | 49, 48, 47 | 52, 56, 57 | 41, 47, 44 | 71, 79, 74 | 8.6, 7.8, 7.9 | 18, 19, 20 |
| Windows for loads and downloads | 56, 72, 52 | 25, 26, 27 | 41, 46, 53 | 49, 34, 42 | 7.6, 9.0, 8.9 | 24, 22, 24 |
| **... and for patches** | **55, 74** | **26, 28** | **32, 29** | **25, 40** | **7.8, 7.8** | **24, 24** |
| ... and an exchange window of 512 KiB, in chunks of 128 KiB | 40, 44 | 29, 26 | 40, 30 | 30, 26 | 9.4, 8.1 | 24 |
| The second line with ZGC | 44 | 27 | 43 | 20 | 10.2 | 19 |

- **Network queues** were the largest cause. A load sent all its open blocks at once, and a node's downloads kept 2 MiB in flight,
  which take 33 ms on that link. A download's window now follows its chunks' latency, and a load sends a split's last blocks within
  512 KiB. The two were not measured separately. The first two runs of the second line waited for the oldest block, not for any.
  The price is a first load that takes about a quarter longer. The first pass, which follows it, also had a higher p99; the cause is not known.
- **Collector pauses** take 5% of a node's time in the merge and 9% in a pass. The first pass's p99 is 22 to 42 ms among the
  requests that overlap no node's pause.
- **Run-queue delay** has a p99 of 2 to 3 ms per wake-up of a request thread, against 0.9 when idle (`perf`, one run).
- **Fsyncs** of foreground threads took over 3 ms about 300 times in one merge, and at most 29 ms. Locks were negligible (JFR).

A fourth run of `2f53c394` had 56, 50 and 86 ms in the merge, the nightly pass and the compaction.
These nodes still miss the target, at 3 to 5 times the idle p99, and more in the first pass. The smaller exchange window was not
adopted, because three nodes cannot show what it costs a round among hundreds.

## On 400 machines

Samples of five two-core machines at `c36c8b99`, with 50 writes/s and 12 reads/s each. The shares are of one core.

| State | Sent packets/s | Machine | Of which the node |
|---|--:|--:|--:|
| Idle, before the first keep-alive pings | 30 | 3 to 4% | Under 1% |
| Requests, no job | 380 to 450 | 38 to 41% | 12% |

So idle Raft groups cost nearly nothing, and most of a request's cost is the network tunnel's, at about 0.65 ms per sent packet. By arithmetic, a write needs
three packets from the nodes and 0.4 acknowledgements, and so does a read. With the heartbeats and 50 packets/s of keep-alive pings, that is about 300 packets/s.

We suspected the rest to be requests that go to the second follower, because a round trip there takes about as long as the fixed delay of 7 ms. The delay now
rises by 0.9 ms at each such request and falls by 0.1 ms at any other, between 7 and 25 ms. Appends per write in the simulator, at 25 writes/s:

| Mean round trip | Fixed delay | **Adaptive delay** |
|--:|--:|--:|
| 1 and 4 ms | 1.02 | 1.02 |
| 8 ms | 1.47 | 1.04 |

The price is that on such a network a stalled follower costs up to 25 ms once. **The effect on real machines' packets and p99 has no measurement of its own.** A first
count in `RaftCluster` showed 1.64 appends for any delay, apparently because its short logs release the deferred entries every few writes.

A later run with the adaptive delay had 24 machines at the same rates, and so few keep-alive pings. Without a job they sent about 300 packets/s. One run, p99 in ms:

| Step | Reads | Writes |
|---|--:|--:|
| Idle | 17.8 | 19.7 |
| First pass | 44.4 | 55.7 |
| Merge | 54.0 | 62.0 |
| Nightly pass | 36.1 | 44.3 |
| Compaction | 34.4 | 38.6 |

**Only the compaction meets the goal of twice the idle p99.** The 8 ms batching cannot be the cause, because a shard has 25 writes/s. In the merge the collector used 2 to 5% of a
core, the hosts withheld 8 to 14%, and a machine sent up to 28 MB/s through the tunnel that the requests use too. Those shares do not show which of them the slow requests waited for.
