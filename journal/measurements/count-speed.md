# CPU and memory of the count

## Problem

The first distributed count shipped 17 bytes per row, half the limit, but its screen took 2.2 to 2.9 µs
of CPU per row where the estimate was 0.8. The estimate had assumed 8 ns for hashing a dictionary entry
and had treated reading a cell as free. They took about 45 ns and 450 ns.

All figures are CPU time on a heavily shared 32-core AMD EPYC, mostly from one process per variant.
Differences under 15% are within the noise.

## Changes

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Cache dictionary hashes, with one seed for key and value cells | Screen and count, per row | 2.9 µs | 2.2 µs |
| Copy a dictionary by block, not by entry | One entry | 45 ns | 41 ns |
| Decode symbols without a branch on the escape code | One entry | 41 ns | 27-35 ns |
| Gather codes, tallies and fingerprints in loops of their own; one record per hash table entry | Screen and count, per row | 2.0 µs | 1.85 µs |
| Scan only representatives for unindexed lookups, with cached hashes and a bitmap before the key set | Those lookups, per row | 1.36 µs | 0.58 µs |
| Read scattered rows a column at a time | Exact count of the suspects, per row | 0.34 µs | 0.24 µs |
| | Sending the rewrites, per row | 0.42 µs | 0.26 µs |
| Keep row lists only for entries that are not dominant | Retained index, per row | 89 bytes (16 nodes) | 50 bytes (8 workers) |

Electing representatives in four slices lets it use all cores; its gain was not measured by itself.

Compact summaries and byte logs for small groups were meant to shorten collections. On 16 idle cores,
between 317fe0d and 67856ee, which also has other changes, the first pass over 10 million rows fell from
15.0-18.4 s to 12.2-13.4 s. The warm pass did not change: 2.3-2.8 s against 2.4-2.5 s.

## What did not help

- Other hash functions. XXH3, wyhash and rapidhash took 29 to 37 ns per dictionary entry, against 34
  for komihash. Locating and decoding the entry costs more than hashing it.
- Larger blocks, so that a dictionary would stay in the L2 cache: 4,096, 16,384 and 65,536 rows all
  took 1.5 to 1.7 µs per row.
- Reading codes by index, through the column interface, in place of reading a range: 2.5 against
  2.2 µs. It needed a gather loop inside each encoding.
- Compiler options for the first pass. C2 needs over 20 s, spread over hundreds of methods. Excluding
  the message and map methods from inlining, `MaxInlineLevel=4` and turning off uncommon traps each left
  it at 9.6 to 11.6 s for 1.25 million rows on two cores, against 9.6.
- A suspected lack of speculative store bypass in the virtual machines. A scatter loop runs as fast
  as a gather loop there: 0.44 against 0.42 ns per element.

## A mistake

The hash cache first lived for the whole pass. With 10 million rows per node it held 950 MB of a 3.6 GB
heap, which kept G1 marking continuously. It now shrinks to the representatives' cells after their
election, and is freed after a full screen.

## What was left

No method took more than a tenth of the screen, and decoding and hashing dictionaries was 20% of it. Stored
cell hashes would need about 84 bytes per row on disk, beyond the limit of 200 per replica.
[screen-rewrite.md](../design/screen-rewrite.md) continues from here, and replaces the hash cache.
