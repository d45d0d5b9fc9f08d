# Rewriting the screen

## Problem

On 16 machines the screen took 21 s of a 51 s pass, and 17 core-seconds of a node's pass threads for 10
million rows. The aim was a quarter of that. The result is a little under half.

## Method

A driver outside the repository screened 25 million rows in 48 mapped segments on 6 workers. The rows were
whole policies of a 4-billion-row table, dealt out so that identifiers are unique in a segment, as on 400
nodes. Figures are process CPU time per row in warm runs. The first table is from a four-core AMD EPYC virtual
machine that ran nothing else, in three alternating processes per version.

| Version | Series 1 | Series 2 |
|---|--:|--:|
| Before (c6dc393), 25 rounds | 1.64-1.81 µs | 1.58-1.83 µs |
| d2ed0c9 with the stored row hashes ignored | 1.28-1.38 | |
| d2ed0c9, 15 rounds | 0.76-0.93 | |
| ea36a23: without slices, longer runs and weighted elections | | 0.70-0.75 |
| b73f0fe | | 0.73-0.85 |

## Changes

The other figures are from a heavily shared machine, on which the same loop varied by a factor of 1.6.

| Change | Before | After |
|---|--:|--:|
| One scan for all determinants, in blocks of 2,048 rows, and sorting in cached partitions | 1.5-1.9 µs | 1.5-1.7 µs |
| Stored row hashes | 1.5-1.7 | 1.24-1.37 |
| Blocks of 32,768 rows | 1.24-1.37 | 0.93-1.14 |
| Blocks of 131,072 rows | 0.93-1.14 | 0.88-0.96 |
| Together: both hashes of a cell from one product, sums in L1-sized chunks, bit codes in bulk (12 workers) | 1.05-1.13 | 0.87-1.17 |
| A branch on the escape code in the symbol decoder: `email`, relative to a raw dictionary in the same run | 4.9-6.2 | 3.4 |

**The first guess was 0.4 µs, and the first rewrite gained nothing.** It assumed that the L3 cache would hold
the hashes of all dictionaries. A loop in C then measured 1.5 ns for an independent load from 512 KB, and 12 ns
from 8 MB: on these virtual machines a miss in L2 costs as much as memory. Small blocks evicted every
dictionary between two uses. The loops are also limited by their instruction counts, probably because other
guests run on the same physical cores.

**Row hashes do not depend on the rules.** An index of each family's fingerprint would have to be rebuilt
when the rules change, and rules can follow the load. A sum of cell hashes can be corrected instead: the
insurer's family has all but seven of the summed columns. Subtracting those and hashing the family's key costs
about a tenth of the screen. The key cannot be left out, because two of a billion tuples share a 64-bit sum in
3% of all tables.

**A hash function of our own.** By its share of a profile, the library's took about 10 ns for an identifier,
and a key cell needed two hashes. `CellHasher` takes 5 to 6 ns for both in a loop of its own.

**Slow workers get fewer representatives.** With 13 segments on one worker and 7 on each of five others, that
worker used 1.18-1.39 times the mean CPU time before, and 0.93-1.22 after (six runs each). The effect on
separate machines was not measured by itself.

**Short fingerprints grow with the worker count,** because a checksum covers a section from every worker. They
were 15 bits everywhere. For nearly unique keys on 8 workers, 5 to 9 bits ship 30.0, 29.5, 30.0, 30.4 and 31.3
bytes per row.

**Incremental passes keep the key hashes of their first scan.** For 5 million rows they took 3.7-3.9 s and
now take 2.1-2.5 s, against 1.5-1.8 s for a full pass. They cannot be faster than a full pass without stored
indexes: they hash the keys of all rows, have no representatives, and need twice the rounds.

## Mistakes

- A tuple became dominant when its key had it twice in succession. Mistyped keys do that often, and a request
  for their rows then scanned the node again, on one thread, while all others waited. The run is now 4 to 64
  rows, and the scan is parallel.
- The memory budget covered the tuples, but not each thread's hashes and buffers. Three nodes of 256 MB passed
  on 6 cores and ran out of memory on 16.

## What did not help

- Touching each dictionary entry in a short loop before copying it, and chunks of 512 entries: 0.75-0.94 µs
  against 0.68-0.84.
- The compiler's default inlining limits in place of the nodes' lower ones: 0.89-1.06 against 0.87-1.13 µs.
- `ByteBuffer` in place of `MemorySegment`, so that mapped and allocated segments have one class. It saved 2% of
  the profile in one process, and in another the gather loop took three times as long.
- Smaller buckets at the owner. Not built: buckets of 64 times the size, as on 400 nodes, took no longer to group.

## What is left

| Step | Share |
|---|--:|
| Decoding and hashing dictionary entries | 22% |
| Reading codes and adding hashes | 19% |
| Counting dominant tuples | 11% |
| Sorting at the holder | 11% |
| Encoding, grouping at the owner, checksums | 22% |
| Indexes, suspects, garbage collection | 15% |

Not built, with estimated gains: a second level of representatives (10%, less seven rounds and two more hops
in every delivery); comparing dictionary codes under determinants with few values (8%); 96-bit row hashes,
which would spare the family's key (3%); overlapping one wave's exchange with the next one's scan (0.4 s a
pass).
