# The counter after the screen: arrays and rounds

## Problem

On a node with 10 million rows, the counter's calls took about 11 of a pass's 39 core-seconds. Every
message, tuple, group and summary was an object graph, and many survived several rounds. A lookup took
4 rounds, or 9 with an unindexed grouping, and a recount 3 before its first delivery. The goal was a
quarter of the CPU time, the allocation and the rounds. It was missed: the CPU time halved.

## Result

5 million insurer rows with 0.75% placeholder phones, on 4 workers in one process, on a virtual machine
with 2 cores. Three alternating processes each, of which the fourth and fifth passes were profiled. The
counter's time includes its scans.

| Commit | Counter, core-seconds | Allocated in the first count, MB | Rounds | Bytes per row |
|---|---|--:|--:|--:|
| `c6dc393` | 2.77, 2.87, 3.41 | 720-760 | 140 | 11.9 |
| `6035b28`: the rewrite alone | 2.07, 2.65, 2.57 | 450-490 | 117 | 11.6 |
| `8eb7347`: with faster scans, fewer calls and the changes below | 1.60, 1.62, 1.52 | 350-410 | 69 | 9.9 |

With 20% dirty rows (`pass --rows 2000000 -P error-rate=0.2`, 5 shared cores), the fourth pass took 14.3,
16.3 and 15.7 s at `c6dc393`, and 5.3, 5.1 and 4.9 s at `7a9a937`. Most of that gain is the search's: after
the rewrite alone it still was 25 of 64 core-seconds, and garbage collection 13. On the 2-core machine one
second pass took 31 s at `7a9a937`, against 34 and 38 s before and 11 to 13 s for later passes in another
process. Compilation or a slow host may explain that; it was not investigated.

## Changes

Single runs. Rounds, bytes and object counts vary little between runs.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Resolve a uniform group at a holder, which reads the tuple locally, and not at the owner | Rounds until a rewrite is counted | 3 | 2 |
| Let a lookup say whether it needs values, instead of agreeing on groupings first | Rounds of a lookup | 4 | 3 |
| Run the scans in the rounds of the indexed lookups | Rounds of a lookup with both | 9 | 4 |
| Send a new tuple as its difference to the old one (beside a new screen) | Bytes per row, 4 million rows, 16 workers | 21.2 | 19.0 |
| Keep suspects in arrays, and decode a selected group's key and summary on demand | Live objects for 10 million rows; the second figure is calculated | 1.6 million | 0.3 million |
| Test a scan's rewritten rows against the filter before adding them up | Scans with 20% dirty rows, core-seconds | 2.1 | 1.7 |

The rewrite first raised the bytes on 16 workers from 20.4 to 21.2 per row. An update to a uniform group
now takes two hops, and a delivery carries its key and uniform values so that the receiver reads no row.
An incremental pass over 10 million rows ships 1.02 bytes per row instead of 0.94. Since the full pass
fell from 10.4 to 8.9, that is 11% of it instead of 9%.

## Wrong guesses and failures

- **Objects were expected to be most of the time.** Removing them saved a fifth. The rest is cache misses:
  a quarter in reading scattered cells from the segments, a seventh in the hash tables, and many small
  ones in the screen's index. No method has more than a tenth.
- **Adding up updates in chunks of 2,048 variants** (`b909cdb`, removed in `4ac665e`) was to keep the tables
  in the L2 cache. The counter took 1.91 core-seconds against 1.66, and shipped 12.7 bytes per row against
  11.6. The same commit encodes the change log's values and batches the index reads of fetches. Those
  stayed, without a gain of their own being shown.
- **Preferring the requester among a uniform group's holders** saves a hop. But requests are read in
  order of their senders, so worker 0 of 16 received twice the median of the forwarded updates. The
  group now goes to its leader, which the screen chooses pseudo-randomly.
- The property test found one bug in the rewrite. Under a `prefer` directive, variants without rows are
  kept for their recencies, and an emptied group reported their value as its own.

## What grows with the worker count

- With 400 workers in one process, the per-peer work of all rounds is about 40 ms per worker and pass.
- A key with very few values, such as a plan, has at most 200 distinct tuples in 10 million rows. On 400
  nodes it stays under the threshold for splitting, and its resolver handles up to 80,000 entries. On
  1,000 such nodes it would be near the threshold. This is an extrapolation.
- Ties occur in more columns as the table grows, and each such column was scanned in each iteration of the
  class stage. The stage also had more iterations: 40 rounds for 4 million rows and 65 for 16 million.
  Both are now bounded.
- The filter of the reverse lookups has all workers' keys, about 750,000 for 4 billion rows.

## Not tried

- Sorting a round's requests by key hash, so that the resolver's tables are read in order.
- Answering a reverse lookup from the resolvers' variants where a determinant has few. It would miss the
  rows whose key is NULL, and so change results.
- Spilling resolved groups to disk.
