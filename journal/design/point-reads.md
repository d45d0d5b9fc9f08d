# Point reads of whole rows

## Cached: verifying by the row's hash

A read of 65 columns touched about three blocks of 1 KiB per cell, and copied and checksummed each. That was four fifths of its time.

| Option | Judgement |
|---|---|
| Blocks of 256 bytes | Their checksums would take 1.6% of the files on the heap: 1 GB on a dense node |
| A row cache alone | Helps only repeated keys |
| **Recompute the row's stored hash** | Chosen. A segment already has a 64-bit sum of seeded cell hashes per row, for the screen |

The key, the key index, the stored sum and the cells of deltas are still verified by their blocks. If the sum differs, or a damaged offset fails a
bounds check, the read is repeated by blocks, which names the damage. It applies from a quarter of the columns on, to segments with at most 256
columns and rows of at most 1 MiB. `ReadVerificationTest` damages every block under it.

| `StorageBenchmark`, 1 million rows, CPU time in three rounds, on a busy machine | `703d3f02` | With the hash |
|---|--:|--:|
| 65 columns | 91 to 117 µs | 25 to 43 µs |
| 2 columns | 6 to 8 µs | 6 to 8 µs |

## Uncached: the format is the limit

The setting is that of [page-faults.md](page-faults.md): one core for three nodes, and 333 reads/s. Single runs on a busy host, which
stole 4 to 17% of the core.

| Step | Result |
|---|---|
| Exact prefetching | The core is saturated, two thirds of it in the kernel, at 23,000 pages/s. A thread dump shows a network thread waiting for the store's lock, under which a read waits for the disk. Reads on the Raft executor delay heartbeats |
| Rows are first read on other threads, without the lock; a row cache of a sixteenth of the heap; the row hash | Still saturated, at 29,000 pages/s and 20 µs of kernel time per page. 131 elections in about three minutes, with up to 64 such threads per node |
| Two prefetch threads per core, and `OVERLOADED` beyond 32 waiting requests each | Not measured at 333 reads/s. At 50 reads/s a pass starts |

The prefetch only warms the caches, and the linearizable read follows it unchanged. Capturing a snapshot at the barrier and reading it
elsewhere would decode once instead of twice, but would change the argument for linearizability to save 20 µs beside milliseconds.

Wrong guess: that parallel prefetching at 8 µs per page, as in the C program, would cost a sixth of a core. Mapping, reclaiming and the
virtual device's notifications more than double it.

## Roofline, per core at the dense ratios

[dense-nodes.md](dense-nodes.md) has later measurements with a realistic cache. These are estimates. A core leads 33 million rows, or 7.8 GB with indexes, beside 2 to 3 GB of cache.

| Work | Bound | Today |
|---|---|---|
| 333 reads/s, of which a row cache serves half | One page per row: 170 reads/s from the disk, and 0.4% of the core | 130 to 200 pages per row: 25,000 reads/s, and half of the core |
| The merge: 5% of the rows lie on every page | One sequential read of 6.1 GB: 14 s at 450 MB/s, and 10 CPU-s | |
| The nightly pass: 1% of the rows also lie on every page | The same read, and 5 CPU-s | |

So a p99 of 25 ms at 333 reads/s needs about 20 pages per row. Not built:

- Store the codes of all columns together for each group of 256 rows. That makes 4 pages of 65, but makes every column scan strided.
- Also store there the dictionary entries that first occur in the group. That removes two pages per nearly unique column.
- Segments of 1,024 rows need no new format, and one read of 250 kB per row. They lose the shared dictionaries on which the screen depends.
