# The format of scan pages

## Problem

The first scan of 1,000,000 insurer rows through the Java client took 13 s. The cursor read one shard
at a time, and the node decoded each row cell by cell, with up to four allocations per cell.

## Changes

Measured with `testkit/run scan.ScanBenchmark DIR TABLE email` on 3 local nodes. The machine had 32
virtual cores and a load average of 40 to 60 from other work, so CPU time is the steadier figure. Each
cell gives three runs. The first two variants alternated; the third ran after them.

| Variant | Wall time, s | Node CPU, s | Client CPU, s |
|---|---|---|---|
| Row by row, one shard at a time | 14.4, 14.4, 13.8 | 13.5, 13.1, 12.7 | 2.3, 2.2, 2.2 |
| Chunks of 1,024 rows by column; pages of up to 8 shards in turn | 2.8, 2.4, 3.4 | 7.7, 7.5, 7.2 | 3.0, 3.0, 2.8 |
| ... and cells of small dictionaries sent once per chunk, codes read as ranges | 2.0, 1.7, 1.6 | 5.2, 5.5, 5.1 | 2.0, 2.1, 2.1 |

In the second variant, reading the shards in turn accounts for the wall time below the CPU time, and
the columnar decoding for the CPU time. I had expected that removing the allocations would gain a factor
of five. It gained 1.7: the profile then showed the dictionary look-ups in mapped memory, so the third
variant avoids them for columns with at most 256 values. The second variant also cost the client more, for
transposing the chunk, and the third won that back.

A CSV `export` already read all shards in parallel. It went from 6.3-6.5 s to 3.7-5.5 s.

## Export

With 1.5 million rows and 3 nodes on 4 busy cores, a CSV export took 9.6 s and loading that file 6.3 s, which
made the export the worst gap among the commands. The client allocated a chunk's cells column by column and then
read them row by row, with a cache miss for each. Seconds for `export --output FILE`, alternating:

| Variant | CSV | Parquet |
|---|---|---|
| 27d4e4b | 9.0, 9.8, 8.6 | 15.9, 17.2, 15.2 |
| Rows are decoded one at a time (64a2763) | 7.0, 7.9, 5.8 | 14.5, 15.7, 19.1 |
| ... and Parquet dictionaries of at most 16 KiB | | 13.5, 11.3, 11.2 |

The small dictionaries made the file 26% larger, so they were not kept.

### Why 0.2.0 exported more slowly than 74c2c49

The start-up cache's [method profiles](../measurements/startup-cache-profiles.md) misled the compiler in the node and in the client.
One million insurer rows on one node, to one CSV file, alternating on a shared machine, after one warm-up:

| | Seconds | Client's user CPU, s | Node's CPU, s |
|---|---|---|---|
| 74c2c49 | 8.1, 8.3, 7.9 | 10.4, 10.5, 9.8 | 11.2, 11.7, 10.9 |
| 0.2.0 | 9.0, 8.5, 8.3 | 16.1, 15.3, 14.7 | 9.5, 9.1, 9.0 |
| 0.2.0 without the cache | 5.9, 5.5, 5.4 | 11.9, 11.3, 11.1 | 3.6, 3.1, 3.0 |
| A cache without profiles, and an fsync of the output | 6.4, 5.7, 6.2 | 12.3, 10.7, 11.1 | 3.3, 3.3, 3.2 |

The client is now the limit. It converts each cell to a string and back; copying plain cells as bytes is untried.

## Resuming a scan

Replicas compact independently and order their rows differently, so a position on one means nothing on another.

| Option | Verdict |
|---|---|
| Rows in key order | Not built. It needs a sort per scan and random access to every column. |
| Rows in ranges of the key hash | Not built. Every scan would decode sparse rows, for the sake of a rare failure. |
| 64-bit hashes of the returned keys | Not built. A collision would silently drop a row. |
| **The client logs the returned keys and skips them in a new scan** | A scan without a failure only copies its key column. |

The first version overlooked that a write of several rows between the two scans could appear in part. Shards now
count such writes, and the scan fails if the count has changed. In one test, a node was killed after a quarter of
an export with a 128 MB client heap. The export took 7.4 s, and had the same rows as one without a failure.

## Parquet by column

Two million insurer rows of one node, to one file. The versions alternated on a busy machine, two or three times each.

| Client | Its CPU, s | The library's in the same runs | Wall time against the library's, s |
|---|--:|--:|--:|
| Own dictionaries and pages, from buffered rows | 30, 31 | 36, 41 | 10.6 against 11.6 to 13.7 |
| **Chunks go to the columns without an object per cell** | 22 | 32 to 35 | 8.0 to 8.7 against 8.7 to 10.5 |
| ... and the dictionary's cache misses overlap (kept) | 22, 22 | 33, 33 | 8.0, 8.6 against 9.4, 9.5 |
| ... and four threads share a chunk's columns | 28 | 38 to 42 | 8.9 to 11.0 against 11.3 to 12.0 |

**The goal of twice the speed is missed.** The compiler takes 5 s of the 22, and the node another 7 to 9 s, on one thread per shard. The files are 1% smaller.
Wrong guess: that the library's objects were the cost. Half of the client's time went to finding the cells of columns with 5,000 to 60,000 values in their dictionaries. The node
already has their codes, but they differ by segment, and a page sends them only for up to 256 values. Sending each segment's dictionary once would remove both that and the node's decoding.
