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

## Decoding for hashes

A loop that hashes every fourth entry of a 500,000-row column; best elapsed time of 100, per JVM run:

| Decoder | `policy_no`, ns | `email`, ns |
|---|---|---|
| One entry at a time, eight codes per step without a branch (2838615) | 42, 59, 29 | 80, 106, 59 |
| **Copy 64 entries together, then decode them in one loop** (278061c) | 20, 23, 23 | 42, 52, 52 |

The branch-free decoder was expected to win, because it needs no copy and no offset table. It lost, and
its time varied twofold between JVM runs for a reason that was not found. An uncompressed dictionary
takes 16 to 19 ns in the same loop, so for short values decoding is the smaller part.
