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
| `c6dc393` | 16 / 16 | 160 M | 69, 48, 51 and 50 s; after an undo 49, 47 and 48 s. Not verified. |
| `6035b28`, mixed collectors | 16 / 16 | 160 M | 72, 56 and 50 s, verified. |
| `c170022`, mixed collectors | 16 / 16 | 160 M | 50, 38, 34, 28 and 31 s. Stopped during the checks. |
| `4b6baa5`, ZGC | 16 / 16 | 160 M | 47, 34, 30, 31 and 33 s. Not verified. |
| `7213d17`, small young generation | 16 / 16 | 160 M | 42, 25, 25, 24 and 22 s. Not verified. |
| `3088bba` | 128 / 128 | 1,280 M | 62, 37, 33 and 49 s, verified. Then 55 s with a destroyed machine, not verified. |
| `207741d` | 400 / 400 | 20 M | First 16 s. Not verified. |
| `207741d` | 400 / 400 | 4,000 M | With broken links 143, 49, 45 and 43 s; the checks did not finish. After an undo 39 and 36 s, verified. After another, 68 s with a destroyed machine, verified. |
| `207741d` | 16 / 16 | 160 M | 38, 24, 22 and 21 s, verified. |
| `207741d` | 64 / 64 | 640 M | 47, 28, 27 and 25 s, verified. |

The runs at `12b4998` and `9865f8c` also had the longer chunk retries of `fb2465d`. The runs on 100
machines are in [thousand-nodes.md](thousand-nodes.md) and [broken-links.md](../design/broken-links.md).

## What each run taught

- **Heap.** At 10 million rows per node, 2.7 to 3.4 GB of the 3.6 GB heap was in use after marking, and G1
  marked continuously. Dropping most of the screen's arrays after the screen brought a node with 15 million
  rows down to 1.7 GB; see [count-speed.md](count-speed.md).
- **Elections.** On busy machines a vote's fsyncs outlasted the fixed election timeout, so terms rose from 3
  to 33 without a leader. Elections now back off; see [raft-adapter.md](../design/raft-adapter.md).
- **Restarts.** A leader change restarted the pass, and among 400 machines some leader always changes. Only
  a lost worker restarts it now.
- **The controller's leader** spent about 0.4 cores on heartbeats and job polls at 400 nodes. Both are now
  less frequent in a large cluster. The gain was not measured by itself.
- **Broken links.** Two live machines could not reach many of their peers. `verify` restarted three times
  and then failed. The coordinator, which reached both, never excluded them. Requests now go through a neighbor.
- **1,000 nodes.** The first operation called all 2,000 shards at once. The controller's leader then had
  2,001 connections, and the controller had no leader for 20 s, probably because of the handshakes and
  leader probes. Limiting the fan-out to 64 calls was not the remedy; see
  [thousand-nodes.md](thousand-nodes.md).
- **The mistake.** Two scripts shared a hosts file, so the intended 400-node run started 1,000 nodes, with
  up to three 3.6 GB heaps on an 8 GiB machine. The load stalled at 3.98 billion rows with four of the five
  controller nodes down. We blamed the network for ten minutes.

## Why 130 s and not 10

The estimate of under 10 s assumed 2 to 3 ns per row and dependent, and that traffic would dominate. Traffic
is 25 bytes per row and costs about 2 core-seconds. The time goes elsewhere:

- Dictionary codes are local to a segment, so every identifier is decompressed and hashed in every pass.
  At 400 nodes nearly all of them are distinct on their node, and that was 57% of the screen's first step.
- The estimate had no inference, which is what raises precision from 0.96 to 0.99.
- Replicating 50 writes/s per node costs about 0.6 of the 2 cores, in packets, wake-ups and fsyncs.
- Each of 178 rounds waits for the slowest machine. For the same work, the 64 machines' CPU times ranged
  from 230 to 373 s.

## From 130 to 36 s

The changes are in [screen-rewrite.md](../design/screen-rewrite.md), [counter-arrays.md](../design/counter-arrays.md),
[inference-cost.md](inference-cost.md), [exchange.md](../design/exchange.md), [request-cost.md](request-cost.md) and
[jvm-settings.md](../design/jvm-settings.md). The 130 s was a first pass and the 36 s is not, so part of the
difference is compilation. On 16 machines, first and later passes can be compared like for like.

- **One slow machine sets the time.** In the 33 s pass on 128 machines, the median node used 27
  core-seconds and was idle for 25; the slowest used 40. In the next pass one machine ran several times
  slower for 20 s, with about a fifth of its time stolen by the host, and the pass took 49 s.
- **Links failed again at 400 machines.** During the first large pass, ten machines lost their links to
  between a few and over 300 peers, and some stayed broken for over six minutes. We assume that this pass's
  101 s screen was mostly timeouts and route searches, but did not trace it. The next three passes ran over
  relays, and the busiest node received 1.4 times the mean.
- **Clients have no relays.** After the 43 s pass, the benchmark's main client could not reach a shard's
  leader to read its writes back, so that pass does not count. We undid it and ran again from another client
  machine, on the same table, with the read-back moved before `verify`. No link was reported broken by then.
- **Losing a machine costs less than we estimated.** We expected the second attempt to take 1.4 times as
  long, because two nodes scan three shards. It took 39 s against 36 s. A loaded worker now gets fewer
  representatives, but the run on 128 machines had no such delay either, before that change.

## Why not 30 s

The node profiles are flat: no method takes more than a tenth of the pass's CPU time. The largest remaining
loss is waiting for slow machines. Dividing each shard's rows among its three replicas by measured speed
could recover up to a third of the time. We did not build it. A follower's segments are not in the page
cache, patches would have to move to the leader, and a machine's speed changes from one pass to the next.

## The decision engine on 16 machines

160 million insurer rows with `placeholder-share=0.0075`, 800 writes/s, from the tarball. Single runs. Machine speeds
differed up to fourfold by the nodes' own probe, and 0.2.0 ran on other machines than the rest.

| Commit | Pass | Result |
|---|---|---|
| `ca6d25b` | First; nightly | 52.6 s; 229 s, of which `open` 189 s. The merge took about 100 s. The nightly checks timed out |
| `2e5bbc9`, `c88d511` | First | Inference unfinished after 80 s, then full collections and OutOfMemoryError. A node held 447,000 disputes: mistyped keys collide at this size, and their tied groups defeated the fast path |
| `5d69afb` | After a restart; warm with `balance=false` | 76 s (screen 23.5, inference 42); 57 s (12.3, 36). Warmth and balancing are confounded |
| `8a57c07` | First; nightly | 80 s (screen 18.4, inference 50); 131 s (17.1, 101). Merge 36 s, compaction 2.4 s |
| `9d54563` | After the nightly pass and an undo of the first | Aborted at the memory budget, with and without balancing. Not diagnosed |
| `c02b697` | First | Aborted at the memory budget; see [decision-engine.md](../design/decision-engine.md) |
| `d9e4d50` | First, same seed | 141 s (screen 21, inference 109). Probed speeds were 14 to 129, perhaps because 200 cores of simulator runs shared the hosts |
| `d9e4d50` | Nightly | Aborted at the memory budget after two attempts with 120 s of inference each: 2,229 MiB held, 355 MiB requested. Not diagnosed. Suspects are the seed, `0f15b13`, and `c02b697`, which lets more loaded values challenge a majority |

Neither failure of the engine showed in the tests,
so every change to it needs a run on 16 machines.

Not compared yet: balancing against equal shares on warm nodes, and the screen's overlapped exchange (76 rounds)
against one batch (16). The untried remedies are in decision-engine.md, count-merge.md, cell-deltas.md and
work-balancing.md.

## The bounded engine and the retained index on 16 to 400 machines

10 million insurer rows and 50 writes/s per machine. Single runs. The feeds of `9df086e` are the earlier, milder ones.

| Commit | Machines | First pass | Nightly pass | Remarks |
|---|--:|--:|--:|---|
| `9df086e` | 16 | 83.8 s | 59.8 s | Verified |
| `1822790` | 16 | | 49.6 s | A second night took 72.6 s, because a large majority's rows were read. They are now sampled |
| `7e8d918` | 64 | 102.5 s | 55.2 s | A second night took 57.2 s |
| `12243d2` | 64 | | 66.0 s | A third night on that table, with different collector options among the nodes |
| `372257a` | 64, the same | 83.3 s | 44.5 s | Indexed plan. The lost-write check is void; see below |
| `de1da78` | 16 | 66.7 s | 29.9 s | Indexed plan. Verified |
| `de1da78` | 16, `claims` | 60.6 s | 28.2 s | Indexed plan. Verified |
| `de1da78` | 400 | 140.5 s | 69.5 s | Indexed plan. Verified. The two runs above and simulator runs were active meanwhile |

- **The guard's first version aborted a pass** on 160 million rows. No test on small tables showed it.
- **The mistake.** On 64 machines we started a second benchmark on the same table before the first had read its writes
  back. The first reported 40,852 lost writes. Its check cannot tell a lost write from one that another client has
  overwritten, so the figure proves nothing either way. The three runs at `de1da78` had one benchmark each and reported 0.
- **A node's work is nearly flat in the cluster size, and the waiting is not.** In the nightly inference the mean node is busy for
  11.9, 11.6 and 13.6 s on 16, 64 and 400 machines. The slowest is busy for 13.9, 22.2 and 33.8 s, and the phase takes 17.9, 28.2
  and 45.0 s in 109, 134 and 145 rounds. A pass of 12 s therefore needs less work per row, fewer barriers, and work that moves
  away from slow machines; none of them suffices alone.

## Restorations, fewer rounds and balanced shares

Single runs, each on other machines.

| Commit | Machines | First pass | Nightly pass | Its inference; mean and slowest busy time | Merge | Verified |
|---|--:|--:|--:|---|--:|---|
| `9541c1cf` | 64 | 78.9 s | 25.0 s | 12.8 s in 114 rounds; 6.5 and 9.0 s | 53 s | Yes |
| `2f53c394` | 16 | 42.6 s | 13.9 s | 7.2 s in 89 rounds; 4.7 and 5.9 s | 47 s | Yes |
| `c2dae0b9` | 64 | 60.1 s | 20.8 s | 11.3 s in 93 rounds; 4.9 and 9.9 s | 60 s | No |
| `54dc990a` | 64 | 49.7 s | 18.8 s | 10.1 s in 76 rounds; 4.3 and 8.8 s | 70 s | Yes |

The merge became slower by more than the pass gained. Paced loads and their wait for the compaction are the likely causes; neither was isolated.
