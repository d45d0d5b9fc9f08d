# The runs on separate machines

Every run, in order, on virtual machines of 2 cores and 8 GiB. Each is a single run, and consecutive
commits differ by many changes; the other entries give those changes' own gains.

| Commit | Nodes / machines | Rows | Result |
|---|---|---|---|
| `74c2c49` | 16 / 16 | 160 M | First pass 164 s, over half of its CPU time on one thread. Not verified. |
| `e722662` with new JVM options | 16 / 16 | 160 M | First 73 s, then 60 and 64 s. Not verified. |
| `e7e4fec` | 400 / 64 | 8 M | Second pass 35 s. One shard had no leader for over 20 s. Not verified. |
| `3f871b3` | 64 / 64 | 640 M | First 101 s, verified. |
| `7136589` | 400 / 400 | 20 M | First 32 s. Not verified. |
| `7136589` | 400 / 400 | 4,000 M | 256 s with a lost machine. `verify` failed. |
| `12b4998` | 1,000 / 400 | 10 M | The load aborted. |
| `9865f8c` | 16 / 16 | 160 M | First 67 s, then 52 and 51 s, verified. |
| `9865f8c` | 1,000 / 400 | 4,000 M | A mistake; see below. |
| `e78d8c8` | 400 / 400 | 4,000 M | First 130 s, verified. |
| `edd2b47` | 16 / 16 | 160 M | 126 s with a destroyed machine, verified. |

The runs at `12b4998` and `9865f8c` also had the longer chunk retries of `fb2465d`.

## What each run taught

- **Heap.** At 10 million rows per node, 2.7 to 3.4 GB of the 3.6 GB heap was in use after marking, and G1
  marked continuously. Dropping most of the screen's arrays after the screen brought a node with 15 million
  rows down to 1.7 GB; see [count-speed.md](count-speed.md).
- **Elections.** On busy machines a vote's fsyncs outlasted the fixed election timeout, so terms rose from 3
  to 33 without a leader. Elections now back off; see [raft-adapter.md](raft-adapter.md).
- **Restarts.** A leader change restarted the pass, and among 400 machines some leader always changes. Only
  a lost worker restarts it now.
- **The controller's leader** spent about 0.4 cores on heartbeats and job polls at 400 nodes. Both are now
  less frequent in a large cluster. The gain was not measured by itself.
- **Broken links.** Two live machines could not reach many of their peers. `verify` restarted three times
  and then failed. The coordinator, which reached both, never excluded them, and it still would not.
- **1,000 nodes.** The first operation called all 2,000 shards at once. The controller's leader then had
  2,001 connections, and the controller had no leader for 20 s, probably because of the handshakes and
  leader probes. The fan-out is now limited to 64 calls. That fix has run on 400 nodes only.
- **The mistake.** Two scripts shared a hosts file, so the intended 400-node run started 1,000 nodes, with
  up to three 3.6 GB heaps on an 8 GiB machine. The load stalled at 3.98 billion rows with four of the five
  controller nodes down. We blamed the network for ten minutes.

## Why not 30 s

The estimate of under 10 s assumed 2 to 3 ns per row and dependent, and that traffic would dominate. Traffic
is 25 bytes per row and costs about 2 core-seconds. The time goes elsewhere:

- Dictionary codes are local to a segment, so every identifier is decompressed and hashed in every pass.
  At 400 nodes nearly all of them are distinct on their node, and that was 57% of the screen's first step.
- The estimate had no inference, which is what raises precision from 0.96 to 0.99.
- Replicating 50 writes/s per node costs about 0.6 of the 2 cores, in packets, wake-ups and fsyncs.
- Each of 178 rounds waits for the slowest machine. For the same work, the 64 machines' CPU times ranged
  from 230 to 373 s.

Not tried: storing a fingerprint per row and family at load time, scanning on the least loaded replica, and
one log and one fsync for all groups of a node.
