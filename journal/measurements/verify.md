# The cost of `verify`

## Problem

`verify` must be exact, so unlike the pass it ships the bytes of every key and dependent: 370 bytes
per insurer row on 16 workers. Its first version took 24 s for 1 million rows per node on 16
two-core machines, and the target is ten times those rows in about two minutes.

## Changes

Two million clean insurer rows, 16 workers in one process, uncompressed segments, G1, on a 32-core
AMD EPYC virtual machine that was overloaded by other work. The versions ran alternately. Each figure
is the median CPU time of three warm scans in one JVM.

| Version | CPU seconds in three JVMs |
|---|---|
| One object per cell, and a `HashMap` at the owner (563e58d) | 18.9, 23.8, 21.0 |
| Dictionaries decoded in blocks; an array instead of a hash table for local groups (4813a97) | 12.4, 15.0, 14.9 |
| Records sorted into exactly sized messages and compared in place (0df9f25) | 8.8, 10.7, 10.0 |

The first scan of a JVM took 17 to 49 CPU seconds in all versions. One
worker with 10 million rows and a 3.5 GB heap took 77 and 81 CPU seconds, without a network.

## A wrong guess

On 64 machines with 10 million rows each, that version took 192 s. The suspected cause was that
every key range regrouped and rehashed its batch. Grouping once per determinant, at 12 retained
bytes per group, gained little: 80.6, 74.8 and 71.0 CPU seconds against 83.2, 77.6 and 78.8, for one
worker with 10 million rows, both versions running at the same time. What remains looks like cache
misses: 37% in decoding and sorting the records, and 35% in the owner's comparison.

## One record per row

On 400 machines that version took 222 s. Nine determinants each shipped one record per row, and every
key range decoded a sparse sample of all dictionaries. The redesign (96583c4) has three parts, which were
measured only together:

- The records of `policy_no` include the columns of the other eight. Its owners deduplicate them, and the
  eight read a quarter as many tuples. By arithmetic this alone saves records but hardly any bytes.
- The small dictionaries of one batch are broadcast, and their values travel as codes of 1 to 3 bytes. Other
  values stay literals, so typos need no global dictionary. Eight trailing digits take 4 bytes.
- Batches are read once, in row order, and the owners keep the groups. Owners that run out of memory evict
  hash partitions, which a further read then covers.

Ten million rows in segments, 1% dirty, one worker with two threads and a 3.6 GB heap, no network. Both
versions ran at the same time on a busy machine, three scans in one JVM each, with equal results.

| | c6dc393, CPU s | Bytes per row | 8f45223, CPU s | Bytes per row |
|---|---|---|---|---|
| The whole table | 54.1, 46.9, 40.1 | 409 | 32.6, 30.3, 30.2 | 227 |
| A sample of 4 billion rows, so that no identifier repeats | 59.0, 61.4, 54.3 | 571 | 61.6, 58.5, 50.8 | 485 |
| The whole table with a 256 MB heap, one run | | | 113 | 514 |

`fdrepair verify` on three 2-core machines with 30 million rows, alternating, each run after a restart. Only
the `verify` package differed between the versions.

| Version | Seconds |
|---|---|
| c6dc393 | 133, 139, 175 |
| One record per row (96583c4) | 70, 83, 81 |
| ... and the next round is encoded during the exchange (6d79e63) | 73, 67, 79 |

The aim was a factor of four. What went wrong:

- We expected the overlap to hide the encoding, as the cores were a third idle. Its gain is within the noise,
  and two runs of each version directly after a load took 61 and 61 s against 65 and 61 s. A shipped byte
  cost about 27 ns there, with the tunnels and stolen time, and not the assumed 8 ns. That is over half of
  the CPU time.
- The first version tried the next root whenever one exceeded the budget. Without repeated identifiers it
  shipped 768 bytes per row and took 98 CPU seconds against the old version's 47. It now stops after one
  failure.
- Blocks of 1,024 rows instead of 256 took 30.1, 27.9 and 29.5 CPU seconds against 33.4, 28.8 and 31.1 under
  a profiler. The small block stayed, because it bounds the memory for large rows.

After a commit, `verify` also competes with the compaction of all of a node's replicas for the disk. Merging
the patch for the scan takes only 0.7 CPU seconds per shard of 5 million rows.

## Entropy coding and colocation

That version took 117 s on 400 machines. An exact comparison of two remote values needs as many bits as they
have entropy, and the four rows of a policy are on four machines. By arithmetic, the columns of the keys that
do not repeat within a node have about 60 bytes of entropy for a coder that sees one column at a time. At 8 to
27 ns per byte and an estimated 1.6 µs of work per row, the bound is 21 to 32 core-seconds per 10 million rows.

Four changes, which replace each other's code and were measured only together:

- Cells are bit strings: a Huffman-coded dictionary rank, or bytes under an order-2 Huffman model from a
  broadcast sample. Nothing decodes them, so the code only has to be injective and self-delimiting.
- A row goes to the owner of the key that most other keys determine, `street, zip`, and not of the root,
  `policy_no`. Nearly every group of the other keys is then whole within one cache-sized partition.
- Each partition proves that with 4 bytes per key. Different hashes imply different keys, so a hash only ever
  decides inequality. Groups with a repeated fingerprint are shipped as bytes.
- Keys that repeat within a node, such as `agent_id`, `zip` and all of a claim's keys but the member's, are
  merged over the node's batches first.

Measured on a shared machine with 1% dirty rows, both versions alternating in one JVM, with equal results:

| | Before | After |
|---|--:|--:|
| Insurer, 8.3 million rows on 8 workers: shipped bytes per row | 193.5 | 77.0 |
| Claims, likewise | 98.9 | 43.1 |
| Claims, likewise: CPU µs per row, warm | 2.25 | 2.20, 2.18 |
| Insurer, 10 million rows, one worker with two threads and the plan of a cluster: CPU µs per row | 3.72, 3.62 | 4.14, 3.61, 2.91 |
| ... allocated bytes per row | 1,360 | 440 |

So the bytes fell by 60%, and the CPU time outside the network did not fall. We had estimated 1.5 ns per
literal byte for the coder. It takes about 5, a quarter of the profile, and decoding the segments' dictionaries
takes a sixth. Blocks of 16,384 rows instead of 256 were meant to keep a column's model in the cache. They
gained nothing (3.85 and 4.00 µs against 3.76 and 3.97), because assembling the rows then missed the cache.

On 16 two-core machines with 160 million rows, one run on just restarted nodes took 65 s, against 89 s for 0.2.0.

Later attempts, on 2 million rows of a 160-million-row table in one worker, so without any duplicate tuple.
Warm CPU µs per row, alternating on a shared machine:

| Variant | |
|---|---|
| Blocks of 5,000 rows | 5.61, 6.14, 5.77 |
| No call in the coder's inner loop | 6.03, 5.17, 5.31 |
| **... and blocks of 1,000 rows** | **5.01, 5.17, 5.35** |
| ... and 256 contexts instead of 4,096 | 4.26, 5.42, 5.40 |

## Not built

- Coding two bytes per table lookup, or runs of digits as one number, should halve the coder's time.
- One worker samples all columns on one thread while the others wait.
- If the distinct tuples exceed the budget, at an estimated 17 million insurer rows per 3.6 GB of heap, every
  scope is shipped on its own. Spilling partitions to the scratch space would avoid that.
- Shipping a 128-bit hash of the dependents would save most bytes, but `verify` would then be
  probabilistic like the screen that it checks.

## Slow machines

At `c36c8b99`, 400 machines took 215 s. Four rounds took 114 s of that, because of the same few machines:

| Round | Median machine, s | 90%, s | Slowest, s |
|---|--:|--:|--:|
| Opening the snapshots | 1.1 | 1.6 | 22.5 |
| Combining the repeated keys | 8.6 | 10.4 | 51.0 |
| Finding the shared keys | 1.8 | 2.4 | 15.1 |
| Checking the partitions | 2.1 | 3.0 | 24.2 |

The 16 rounds that ship the tuples took 83 s. The median machine used about 45 CPU-seconds in all, of which the literal coder has 28% and no other step over 17%. So
moving work off slow machines can gain far more than the coder, which was left as it is.

At `401d5168`, 64 machines took 65 s, against 77 s on others before, with no change to `verify`. It still runs on the nodes and not on [logical workers](../design/logical-workers.md),
because a follower cannot open a snapshot of the view after a pass.

## Two slower coders

Both ran in one worker on a shared machine, alternating with the coder in use, and were reverted.

| Variant | The coder's share of the profile | µs per row | ... before |
|---|---|---|---|
| Dense tables of 16-bit symbols | From 20.9% to 25.7% | 3.8 to 5.1 | 3.9 to 5.0 |
| One flat loop per chunk | From 22.6% to 29.1% | 3.6 to 4.2 | 3.9 to 4.7 |

The bytes per row rose from 127.8 to 129.2. Wrong guess: that the tables miss the cache. The coder is bound by its instructions, at about 3.5 ns for each of a row's 250 literal bytes.

## The rounds on 64 machines

At `7aff034e`, `verify` took 70.9 s, in which the median node used about 40 CPU-seconds. Its trace has four parts:

| Rounds | Seconds | Median node | Why they took longer |
|---|--:|---|---|
| Combining the repeated keys | 9.3 | 5.9 s | Two nodes led three shards |
| 16 that ship the tuples | 38 | 1.6 CPU-seconds each | One machine needed 3.0, and was never idle |
| 8 more | 7.3 | Nothing to send | The two nodes sent their third shard |
| Grouping the tuples; selecting the records | 4.0; 8.5 | 1.4; 2.7 CPU-seconds | The slow machine needed 6.6 and 15.1, perhaps for cache misses |

| Change | Gain |
|---|---|
| A worker's round is proportional to its rows, which it estimates from the planner's votes, so that no message changes | Meant to remove the 8 rounds. Equal workers now have half as many rounds again, and smaller ones |
| The tuples are parsed and grouped once. The second step reads only those of violating groups and shared keys | These steps had 810 against 1,306 samples, and 892 against 947, of about 12,000 in all: 2 million rows with 1% dirty ones on 16 workers in one process, both versions at once |
| A bit set before the sets of fingerprints | About 4% of the samples, in one pair of runs on rows without duplicates |
| Any run of consecutive codes is decoded as one range. It had to start at a block, and an identifier's codes start at 1 | 9.0 against 19.8 ns per entry without repeats, 9.7 against 13.0 with one in 200, and equal with one in 20. These are the best of three noisy runs |

What stands in the way is the slowest machine's encoding: the literal coder has 27% of the profile and the dictionaries 16%. Packing digits with `Long.compress` would gain an estimated 8%, and needs a new format. Moving
rows to a follower would gain up to half, and needs a snapshot that a follower can open.
