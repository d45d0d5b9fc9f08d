# Fewer files, calls and copies in the merge

**Problem.** The merge took 34 s on 64 machines, against a limit of about 8 s. Half of the nodes had read their 30 parts after 5.7 s, and the slowest after 17.6 and 21 s in two nights.
That machine was never idle, so **the upload takes as long as the slowest machine needs for its CPU time,** about a second for each CPU-second of a typical node.
[The sweep](hedged-compaction.md#one-compaction-at-a-time) followed, with 12 s.

These are the CPU-seconds of a node for 510,000 upserts, from the profiles of four machines:

| Step | CPU-s | Of which |
|---|--:|---|
| Reading and sending | 3.7 | The benchmark's generator 1.6, zstd 1.0, checking and copying the rows 1.0 |
| Encoding | 2.3 | Dictionaries 0.7 |
| Counting | 1.4 | |
| Serving and downloading files | 2.3 | zstd 0.9, because each follower's chunks were compressed again |
| The sweep and its files | 7.8 | Comparing cells 3.1 |
| Network threads, with the requests | 3.0 | |
| Compiler; collector | 1.2; 1.2 | The compiler takes 2.4 in the first night |
| The network's tunnel, outside the process | About 4 | 0.24 ms per packet, and nothing measurable per byte |

With almost no rows, 12 local nodes still used 4.8 CPU-seconds each. That is the fixed cost of 60 pairs of a load and a led shard, and of 120 followed ones.

## Changes

The counts follow from the code, and `ConcurrentLoadTest`, `FileReplicationTest` and `LoadBatchingTest` assert those of the calls.

| Change | Before | After |
|---|---|---|
| A small load's only segment holds the load's list, and its source tags stay on the heap | Per load and shard, 7 files and 16 fsyncs on the three replicas | 3 files and 8 fsyncs |
| A proposal joins the replication that its caller has started | 4 `files.fetch` per load and follower | 1 |
| A compressed response has three chunks | 21 requests for a feed's segment of 2.7 MB | 7 |
| The leader keeps a compressed chunk for the second follower | Compressed twice | Once |
| Row batches of 256 KiB instead of 64 KiB | 5.5 packets per call | About 8, for four times the rows |
| A node holds its rows while it has described a part that it has not been asked for, for up to 25 ms per node | A call to every node for each load, if the client starts the loads more slowly than a node reads them | One for all |
| A client polls a shard that receives or stages rows every 5 s, and one compacting shard at a time | 24,000 calls per second at 400 nodes | 4,800 in the upload, and 2 to 3 per load and shard for the sweep |
| The blocks' buffers serve the next part, and ASCII rows are checked by the word | 0.35 CPU-s for growing and checking | Not measured by itself |

## Measured

On the same 64 machines, in one run of two nights each, the merge took 24.6 and 24.2 s at `7bcbdc2e`, against 37.8 and 32.7 s for 0.3.0. A later build took 26.5, 24.9 and 24.3 s. **The goal of 18 s is missed.** `7bcbdc2e` also has other changes to the transport, and handed over the leaders of one and two slow nodes, so no run shows these changes alone.
The first column below is from other machines, whose sweeps took a tenth more CPU time.

| Second night | Before | `7bcbdc2e` |
|---|--:|--:|
| Second at which the last part was read; the last load staged; the merge ended | 17.6; 20.8; 33.9 | 10.1; 13.1; 24.2 |
| Packets of a typical node | 29,000 | 19,000 |
| Serving files, CPU-s | 1.3 | 0.6 |
| Downloading | 0.9 | 0.6 |
| Checking and copying rows | 1.0 | 0.6 |
| Network threads | 3.0 | 1.8 |
| The collector's copying | 0.9 | 0.7 |

The fixed cost has no clear figure. With 16 nodes on four busy cores and 30,600 upserts, a node used 9.8 and 5.1 CPU-seconds in two nights, against 7.7 and 6.7 before, in one run each. The changes for 400 nodes have only their counts in the simulator.

## Costs

- The cache of chunks takes up to 1/128 of the heap, and the spare buffers those of two splits for 2 s. No memory pool has them.
- On 16 or more nodes, a load with `--on-nodes` that fails or is a repetition after its description can delay another one by 2 to 10 s.
- A download of compressed chunks has at least about 210 KB in flight instead of 70 KB.

## Failures and wrong guesses

- **Comparing a load's cells in place,** a word at a time and without decoding the stored cells that no load has. A shard's sweep took 2.7 to 3.4 CPU-s against 2.8 to 3.5, in four simultaneous rounds. The step waits for memory, and the change was dropped.
- **Row blocks by column.** zstd left 191 to 195 bytes of a row of 456 instead of 197, and 215 instead of 218 in the blocks of 400 nodes.
- **Holding the poll for a compaction for 3 s.** The router gave up on the call, and the load returned before its sweep. `HedgedCompactionTest` found that.
- The new timing exposed two weaknesses in `MachineLossInMergeTest`. The first load counted the pending ones on a shard's new leader, which they had not opened yet, so they committed one by one. And each node of a lost host was found lost by itself, 3.4 s after the last.
- We expected a warm-up of the load's path to save 2 s. The compiler's log has no method above 8%, and a fifth of its time is for the benchmark's generator.

## Not built

| Option | Estimated gain on 64 machines | Why not |
|---|--:|---|
| Idle nodes read the parts of a slow one | 4 s | Users' files are on that node's disk. Only a generated source would gain |
| A follower encodes a slow leader's blocks | 2 s | The leader needs the writer's state for the count and the duplicates |
| A busy follower postpones its downloads | 2 s | Its log would stop meanwhile, and the work would move into the pass |
| The second follower downloads from the first | 1 s | It needs a choice of the faster follower |
| Idle leaders compare the staged loads before the commit | 1.3 s | The slow leaders are never idle, and the last loads are staged just before the commit |
| Two hops through √n relays | 2 CPU-s in the first night at 400 nodes, from the handshakes | It doubles the bytes, and makes 20 senders wait for each slow node |

## What stands in the way

The slowest machine's CPU time, in a flat profile. A machine that is slow by less than 2.25 times, or only since the last job, keeps its leaders. The first merge also opens a connection between every two nodes.
