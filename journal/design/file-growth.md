# Why a table's files grow

    fdrepair bench --nightly --nights 30 --rows 1000000 --write-time 1s --write-rate 100 --read-rate 20

The figures are bytes per row on all three replicas, directly after each night, from single runs. A night takes seconds here, so they
include obsolete files of the last minute. The goal for night 30 is 1,200. **It is just met at this size: 1,197 remain** once those files are deleted. At full size it is not.

| Night | 1 | 12 | 20 | 30 | Of night 30: segments, indexes, deltas, logs, changes |
|---|--:|--:|--:|--:|---|
| The compaction of `703d3f02`, heaps of 19 GB | 653 | 2,084 | 3,043 | 2,960 | 1,389, 322, 1,110, 131, none |
| `f0dc26bb`: one sweep, compressed deltas, the record of changes; heaps of 3,600 MB | 639 | 1,459 | 1,743 | 5,421 | 3,532, 932, 625, 132, 186 |
| Joining only the smallest segments, on a quiet machine | 635 | 1,660 | 1,930 | 2,886 | 1,453, 320, 773, 133, 194 |
| The same, combining deltas at a size ratio of 2 instead of 4 | 635 | 1,490 | 1,706 | 2,469 | 1,337, 320, 500, 133, 169 |
| Ratio 1 | 635 | 1,469 | 1,734 | 2,442 | 1,337, 321, 474, 133, 169 |
| Ratio 0.5 | 635 | 1,309 | 1,478 | 2,453 | 1,386, 320, 427, 133, 175 |
| Seed 5150: joining only the smallest segments | 634 | 1,657 | 1,923 | 2,920 | 1,454, 320, 794, 133, 206 |
| Packed histories, ratio 2, and rewrites for replaced cells only | 632 | 1,346 | | 2,160 | |
| The same 100 s later | | | | 1,331 | 448, 129, 512, 133, 107 |
| And a ratio of 1.25 to 2.5 by segment, 100 s later | | | | 1,238 | 448, 129, 420, 133, 107 |
| **And packed row numbers** (chosen), heaps of 3,000 MB, 100 s later | | | | 1,197 | |

The second run was on a busy machine, where longer nights leave fewer obsolete files, and with another seed.

## Causes

The last five passes keep their snapshots, and a snapshot keeps every file that it names. So each byte that a compaction rewrites stays for five nights.

1. **Small segments.** With more than eight, a compaction joined every segment that fit into its builder. A night has 15 loads with new keys,
   so it rewrote the inserted rows each night. Once a loaded segment has been rewritten into smaller ones, those can fit too, which
   fits the seven copies in the second run. Now only the smallest are joined.
2. **Deltas.** A segment's large delta is rewritten whenever the later ones reach a quarter of it, which is every two or three nights.
3. **Segments age together.** All reach the limit for deltas near night 20, and the old and the new copy then coexist for five nights.
4. **Histories.** An upsert that changes only a timestamp leaves about 75 bytes of history (counted from the message), and after 20 nights every row has one.

Ratios below 1.25 leave more deltas for each read, and these runs are too small to show that: their passes all took 1.0 s,
and their merges 2.9 to 3.0 s, but 3.7 s at 0.5.

## Remedies

| Cause | Chosen | Not chosen |
|---|---|---|
| A history repeats one position four times, and a symbol table spends two bytes on each byte that it lacks | A packed format of differences. A delta went from 76 to about 45 bytes per changed row | Compressing blocks of histories, which each point read and merge would have to expand. Omitting an old value that the segment has, which helps only a row's first change |
| Segments were rewritten for their histories, which a rewrite only copies | The limit of a third counts replaced cells. Histories count against a limit four times as high | |
| A row number takes 4 bytes in each column of a delta | Its distance from a straight line, in 9 to 13 bits | A bitmap, which needs a select operation for each cell. One list for all columns, whose rows differ after a pass |
| Deltas had to fit one builder together | Deltas stay apart beyond that size | |
| All segments combine and rewrite in the same night | Each segment's limits have a factor from its random name | A budget per compaction, which cannot divide a shard of one segment. Never combining a delta of over a tenth of its segment, which would leave eight deltas on night 30 |

Wrong guess: that the run's own figure showed the files that a user has. Six more nights of obsolete files were in it, because a node deletes them after a minute.

## What is left

About half of the deltas are kept only by snapshots.

These are estimates for nights that last a day, and for 4 billion rows. The record of changes expires, which saves 75. Rows and indexes take 130 more, and a retained
index at least 90. Rewrite logs of over 1 MiB per shard are never compressed, which adds 80. So such a table needs about 1,400.
