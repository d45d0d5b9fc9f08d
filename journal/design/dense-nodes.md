# A night on a dense node

[row-copies.md](row-copies.md) later overturned the conclusion on point reads. [docs/sizing.md](../../docs/operators/sizing.md) has the setting and the figures. The night takes 510 s against a goal of 240, and its read p99 is 114 to 366 ms
against 25. The benchmark does not complete yet. No run had three replicas or several cores, and `703d3f02` was not run.

## One node instead of three

Three nodes on one core left 0.85 GB of cache, because each JVM has a fixed size. A real dense node has about 90 bytes of cache per row that it leads,
and so has one node with 4 GiB. It lacks the followers' writes and the network.

That overturned the conclusion of [point-reads.md](point-reads.md) for idle nodes. The codes and offsets are the smallest structures, so they probably stay cached. A read
took 17 page faults on average during `verify` and up to 43 during a pass, with the row cache's hits and the jobs' own faults included. Reads used 8 to 14% of
the core, and the idle p99 was 6 to 9 ms. So the segment format was kept. Groups of 256 rows with all their columns would make a cold row one read, but
every scan of a column would then read the whole table.

## Roofline, per core

The bounds are estimates, from 450 MB/s and the CPU times of cached nodes.

| Step | Disk | CPU | Measured | The difference |
|---|--:|--:|--:|---|
| Merge | Reads 6 GB once: 14 s | 1.7 million upserts at 37 µs: 63 s | 115 s, and about 60 s of the pass | Requests, the collector (up to 20%), page faults |
| Nightly pass | The same read: 14 s | About 2 s per million rows: 65 s | 330 s after the sweep | 3,700 major faults/s in the screen; the collector takes 25% of the inference |
| First pass | 14 s per scan | About 5 s per million rows: 165 s | 451 s | It read 160 to 510 MB/s throughout, or about 18 times the table. Each round returns to sections that have been evicted |
| Reads | 170 uncached rows/s | 40 µs each if cached | 8 to 14% of the core | `madvise`, which also reclaims pages |

## What the first runs showed

| Finding | Change | Result |
|---|---|---|
| `verify` had not ended after 14 minutes. Its groups exceeded the heap, and each further read encoded all rules' cells of all rows | One scope at a time, with the combiner's memory too. A further read encodes the keys first | 612 s. It is still quadratic in rows per heap; spilling records would end that |
| A shard had 97 segments. Probing their key indexes took half of the CPU time during the commits | A Bloom filter per segment | See the next line |
| The first commit came after 59 s, because waiting uploads filled the memory pool, and each slot expired after 1 s. The sweep read the table again to verify it | 1 MiB per waiting upload, slots of 10 s, verification per column | With the filters: first commit after 7 s, merge 131 to 115 s, its read p99 816 to 114 ms, the pass's wait 76 to 65 s |

The fallback of `verify` at first took the scopes in each worker's own order of cost, which gave wrong counts on two workers. `VerifierTest` caught it.

## Open

- Each request for the rows after a pass creates its own stack, and so its own merge of the patch. A scan retries every 15 s, and gives up after 60. The
  retries must share one merge. That ends the benchmark's audit. (`9c77951d` has since fixed this.)
- After a restart, the first read of a section verifies all of it, so reads wait until the whole table has been read.
- A load waits 30 s for its sweep, so the rest counts as the pass's time.
- The pass should fetch a dirty row's cells once, in row order, instead of in each round.
