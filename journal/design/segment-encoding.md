# Segment encoding and build speed

All runs were on a shared 32-core AMD EPYC virtual machine with a load average of 10 to 65, so only
the ratios of alternating runs mean much. Times are thread CPU time from `StorageBenchmark` unless
stated otherwise.

## Size

The limit is 200 bytes per insurer row. In a segment of a 4-billion-row table, eleven columns are
nearly unique, so a dictionary saves nothing on them. By arithmetic, raw dictionaries with packed codes
come to over 280 bytes per row.

| Option | Verdict |
|---|---|
| A block compressor (LZ4, zstd) over each dictionary | Not built. A point read would decompress 65 blocks. |
| Sorted dictionaries with front coding | Not built. It needs a sort per column, and full-width codes for unique columns. |
| Stored 64-bit hashes, so that a pass need not decode | Not built. They add 64 bytes per row for the eight large determinants alone, and could not take a new seed for each pass. |
| **Symbol-table compression, and first-occurrence codes** | 169 bytes per row at commit e0ba689. Any one entry decodes alone. |

Commit 2838615 stopped compressing dictionaries of under one byte per row, and used first-occurrence
codes only where three quarters of the rows are distinct. That costs 6 to 7 bytes per row and spares
the pass symbol decoding on most columns. Its gain was not measured by itself.

## Build speed

The first builder did one hash lookup per cell as the row arrived. The guess was 4 µs per row; it took
20 or more. The profile showed three dependent cache misses per cell (slot, offset, bytes), and a
pointer-chasing loop in C measured 190 ns per miss at 4 MB and 520 ns at 256 MB on this machine.

One million rows, three alternating runs each:

| Change | Before (e0ba689) | After (278061c) |
|---|---|---|
| Build, per row, without generation: values of up to 13 bytes in the hash slot, and slots prefetched for 256 cells | 21.4, 21.8, 19.4 µs | 12.5, 12.1, 10.6 µs |
| Merge, per written row: the same, and rows copied column by column in groups of 64 | 62, 70, 61 µs | 33, 29, 26 µs |

With 5 million rows, where arrays are reused and compilation is over, one run of each gave 28.6 and
8.6 µs per row. The aim of 6.5 was missed. The remaining profile is flat.

The batched builder's first version grew its table in the middle of a batch, after the batch's slot
indexes had been computed, and so gave one value two codes. The round-trip test's count of distinct
values caught it.

## One column at a time

The interner still took 4.5 of a generated row's 9.3 µs, because 65 hash tables took turns in the cache. Since
5a9480b the builder buffers a segment's cells and codes the columns one after another, in one table.

Generating and loading 10 million rows of the 4-billion-row table on two threads took 111.9 and 91.5 CPU
seconds before, and 84.6 and 78.1 after, with both versions running at the same time. On three 2-core machines
the load of 30 million rows went from 124 to 115 s, in single runs; there the kernel and stolen time take half
of the cores, for writing and replicating the files. The aim was a factor of two. Profiles of single runs
divide the gain as follows:

| Change | µs per row before | After |
|---|---|---|
| Cells are buffered, then coded column by column | 4.5 | 4.3 |
| ... through a 4 KiB staging array per column | 4.3 | 3.2 |
| A Bloom filter before the search for a key in earlier segments | 0.6 | under 0.3 |
| Generator: eight digits at once, and syllables as words (timed alone) | 2.1 | 2.1 |
| Generator: dates, feeds and plans are formatted once (timed alone) | 1.9 | 1.6 to 2.1 |

Wrong guesses:

- We expected 0.7 µs from coding by column. Appending to 65 large arrays in turn missed the cache on every
  line, which the staging arrays cure. The rest is a flat profile of about 40 ns per cell.
- Formatting the cells of all 41,000 zips and 10,000 banks once made the generator slower, 2.4 to 3.0 µs
  against 2.1 to 2.3. A cache miss costs more than formatting seven cells.
- With 800 shards, each shard hashes all 4 billion ids to find its own, at about 7 ns each. Keeping the ids'
  text in a block changed nothing measurable, because the hash function itself is the cost.

## Patches

Writing the 93,773 rewrites of a real pass took 205 to 382 ms of CPU in seven warm repeats, and 500 ms cold.
With b8c11ec it takes 117 to 153 ms, and 270 ms cold. In the earlier profile, symbol compression was 20%,
reading keys and old values cell by cell 21%, and encoding each rewrite's cause about 15%. Patches are no longer
compressed, which makes them 22% larger: 40 bytes per rewrite instead of 33.

## Decoding for hashes

A loop that hashes every fourth entry of a 500,000-row column; best elapsed time of 100, per JVM run:

| Decoder | `policy_no`, ns | `email`, ns |
|---|---|---|
| One entry at a time, eight codes per step without a branch (2838615) | 42, 59, 29 | 80, 106, 59 |
| **Copy 64 entries together, then decode them in one loop** (278061c) | 20, 23, 23 | 42, 52, 52 |

The branch-free decoder was expected to win, because it needs no copy and no offset table. It lost, and
its time varied twofold between JVM runs for a reason that was not found. An uncompressed dictionary
takes 16 to 19 ns in the same loop, so for short values decoding is the smaller part.
