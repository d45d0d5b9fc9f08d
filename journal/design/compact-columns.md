# Smaller histories and dictionaries

**Problem.** A table should take at most 1,200 bytes per row on night 30, and peak below 1,100 in its first night. The [earlier estimate](file-growth.md) for night 30 at full size was 1,400.

## Where the bytes were

`bench --nightly --nights 30 --rows 2000000` on one node, whose two shards are large enough for a retained index and for logs that are not archived. Bytes per row, 100 s after
the last night, in one run each.

| | Segments | Column indexes | Deltas | Rewrite logs | Row changes | Retained index |
|---|--:|--:|--:|--:|--:|--:|
| Before; compactions had just rewritten segments in two nights | 256 | 80 | 150 | 51 | 32 | 83 |
| After; they had in one | 183 | 60 | 88 | 51 | 32 | 52 |

The rewrites, whose night is random, explain most of the first two columns, and the last changed through other work. Three quarters of a delta were histories: 59 bytes for a row whose
timestamp a load had changed, which a symbol table only halved. Its information is the load's identity and the old value.

## Changes

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A history's values come last, and a column stores each distinct rest once | Bytes per history in the same deltas, with one load | 38 to 41 | 21 to 22 |
| | With two loads | 62 to 68 | 35 to 38 |
| | After a pass, whose changes share little | 119 to 120 | 91 to 93 |
| The symbol trainer also extends a symbol by one byte, so that `P1` can become `P12` | Bytes per row in the columns of 200,000 rows | 169.6 | 165.2 |
| And dictionary offsets are distances from a line, in 4 to 7 bits instead of 8 | The offsets' bytes per row in a full segment | 17.6 | 11.2 |
| The trainer counts in arrays instead of a hash map | ms per column | 4.9 | 2.7 |

A segment now takes 174 bytes per row instead of 185. On three nodes with 1 million rows, night 30 takes 1,044 bytes per row instead of 1,197.

The benchmark sends a row in the same feed every 20 nights, so its pairs of loads repeat. With random feeds, a row with two changes would rarely share its prefix.

In three pairs of `StorageBenchmark` on a busy machine, decoding scattered entries took 31 to 33 ns instead of 32 to 52, and a point read of 65 columns 25 to 39 µs instead of 24 to 37.
Writing the deltas of a merge costs more: 224 instead of 164 ms for 255,000 upserts, which is 0.7% of the merge's CPU time.

## Not built

The gains are bytes per row on three replicas, estimated from samples. So are the costs.

| Option | Gain | Why not |
|---|--:|---|
| zstd for a patch's decision blocks | 23 | About 70 ms on each pass's critical path |
| Symbol tables for a patch's columns | 16 | About 100 ms on that path |
| Exceptions for the rare values of low-cardinality columns | 30 | A branch in the pass's hottest loop |
| First-occurrence codes from half instead of three quarters distinct values | 12 | Slower scans of those columns |
| Column indexes near their entropy | 29 | Slower probes |
| Eight training generations, or twice the sample | 2 to 5 | 60 to 100% more training |
| Column indexes on leaders only | 138 | All replicas share one list of files, and a new leader's lookups would scan |

## What stands in the way

The same accounting puts night 30 at full size at 1,590 before, not 1,400. It is now about 1,340, and **the goal is missed.** Segments and indexes take 770 of it, deltas 280,
logs 150 and the retained index 110. About two fifths of the deltas are kept only by snapshots.

The first night peaks at about 1,020 without row copies and 1,250 with them. Disks of 24 GB for 20 million rows leave 336 bytes per row free, and a node starts its copies at 350.
