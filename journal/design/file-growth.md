# Why a table's files grow

    fdrepair bench --nightly --nights 30 --rows 1000000 --write-time 1s --write-rate 100 --read-rate 20

The figures are bytes per row on all three replicas, directly after each night, from single runs. A night takes seconds here, so they
include obsolete files of the last minute. The goal for night 30 is 1,200. **It is missed.**

| Night | 1 | 12 | 20 | 30 | Of night 30: segments, indexes, deltas, logs, changes |
|---|--:|--:|--:|--:|---|
| The compaction of `703d3f02`, heaps of 19 GB | 653 | 2,084 | 3,043 | 2,960 | 1,389, 322, 1,110, 131, none |
| `f0dc26bb`: one sweep, compressed deltas, the record of changes; heaps of 3,600 MB | 639 | 1,459 | 1,743 | 5,421 | 3,532, 932, 625, 132, 186 |
| **Joining only the smallest segments** (chosen), on a quiet machine | 635 | 1,660 | 1,930 | 2,886 | 1,453, 320, 773, 133, 194 |
| The same, combining deltas at a size ratio of 2 instead of 4 | 635 | 1,490 | 1,706 | 2,469 | 1,337, 320, 500, 133, 169 |
| Ratio 1 | 635 | 1,469 | 1,734 | 2,442 | 1,337, 321, 474, 133, 169 |
| Ratio 0.5 | 635 | 1,309 | 1,478 | 2,453 | 1,386, 320, 427, 133, 175 |

The second run was on a busy machine, where longer nights leave fewer obsolete files, and with another seed.

## Causes

The last five passes keep their snapshots, and a snapshot keeps every file that it names. So each byte that a compaction rewrites stays for five nights.

1. **Small segments.** With more than eight, a compaction joined every segment that fit into its builder. A night has 15 loads with new keys,
   so it rewrote the inserted rows each night. Once a loaded segment has been rewritten into smaller ones, those can fit too, which
   fits the seven copies in the second run. Now only the smallest are joined.
2. **Deltas.** A segment's large delta is rewritten whenever the later ones reach a quarter of it, which is every two or three nights.
3. **Segments age together.** All reach the limit for deltas near night 20, and the old and the new copy then coexist for five nights.
4. **Histories.** An upsert that changes only a timestamp leaves about 75 bytes of history (counted from the message), and after 20 nights every row has one.

A lower ratio is not adopted yet. It leaves more deltas for each read, and these runs are too small to show that: their passes all took 1.0 s,
and their merges 2.9 to 3.0 s, but 3.7 s at 0.5.

## What the goal needs

Per replica it allows 400 bytes. Rows and indexes take 184 here and 235 in a table of 4 billion rows, 30 nights of rewrite logs 44, and the record of
changes up to 60, because these nights are too short for it to expire. Estimates for the rest:

| Change | Gain per replica |
|---|--:|
| Rewrite a segment for its deleted rows only, or give each segment another threshold | Up to 250 near night 20 to 30 |
| Ratio 2 | 90, measured |
| A history encoding with relative positions and runs of columns: 46 bytes instead of 75 | 30 to 45 |
| Older snapshots drop their index files, which `export` and `verify` do not read | 44 after a rewrite |
