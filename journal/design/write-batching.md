# The CPU cost of replicated writes

## Problem

20,000 writes/s on 8 two-core nodes are 2,500 per node. With a state machine that does nothing, such
a node used more than one of its two cores, which a pass then lacks.

The guess was that MicroRaft's work per entry dominates, and that several commands should share an
entry. Per-thread CPU times showed otherwise: three quarters of the Raft and network threads' time was
in the kernel. Group commit only batches what arrives during the previous fsync, so six groups issue
fsyncs and socket calls back to back, whatever the load.

## Measurements

Three processes, each pinned to two cores, with six groups, 2,500 writes/s of 150 bytes and 1,000
reads/s per node, open loop, from a throwaway driver in the process. Three alternating runs of 10 s, after 10 s of
warm-up. The machine (32 EPYC cores, ext4) had a load average of 40 to 67, so p99 (17 to 82 ms) was
noise. CPU is that of one node's executor, network and timer threads.

| Variant | CPU, % of a core | Write p50, ms | Read p50, ms |
|---|---|---|---|
| One executor action per proposal (`74ed2d1`) | 78, 73, 85 | 4.4, 2.5, 2.5 | 1.5, 0.9, 1.0 |
| One append per batch, unpaced (`6d26daa`) | 86, 74, 85 | 2.5, 3.0, 2.6 | 1.0, 1.1, 1.0 |
| A batch per 4 ms | 64, 58, 54 | 4.3, 4.4, 3.9 | 2.6, 2.9, 2.7 |
| **A batch per 8 ms** | **41, 44, 47** | 6.9, 6.2, 9.6 | 5.4, 5.0, 6.6 |
| A batch per 16 ms | 29, 33, 39 | 11.2, 10.6, 13.0 | 9.4, 9.1, 9.4 |

Batching without pacing gains nothing by itself.

## Decision

8 ms, and only while the shard has an operation open. Pacing at all times would cap a client that
waits for each write at 125 writes/s per shard. 16 ms would use most of a 25 ms latency budget. The
limit is a token bucket with a burst of 8, because at 400 nodes a shard gets only 25 writes/s, and a
plain minimum interval would delay a fifth of them for no gain.

## Not adopted

- **Overwriting a zero-filled log** instead of appending saves the file system's size update: 586 and
  639 µs per `fdatasync` against 870 and 818, and about 260 µs of CPU against 345. That is a quarter of a
  cost that pacing has already cut, for a second kind of file in `Disk` and in the simulator.
- **One log for all of a node's groups** would share fsyncs among six groups. It was not built: sealed
  logs could no longer travel with one group's snapshot, and at 25 writes/s there is little to share.
