# Merging the screen and the count

## Problem

The screen and the count were 105 files with three descriptions of a GROUP BY and five aggregations. Only one
dependency closure was deduplicated, the exact counts could not spill, an incremental pass hashed every key of the
table, and the recheck tested the counts that the repair had just driven to zero. The result has 78 files, but 9,100 lines
against 8,700. The aim for speed was 4 s for 10
million rows on two cores. **It was missed: on the insurer table the warm screen is no faster than before.**

## Result

`bench engine screen`, a1422d1 against 60715a2, three alternating processes on a machine that ran only this
benchmark, with several tables at once on disjoint cores. Seconds of the last run, on 6 cores (skew: 4, first run).

| Table | Before | After | Bytes per row before, after |
|---|--:|--:|--:|
| Insurer, 8 million rows | 1.56-1.97 | 1.72-2.12 | 10.1, 13.6 |
| Claims, 8 million | workload absent | 1.88-2.24 | -, 8.9 |
| Nearly unique keys, 8 million | 6.1-6.8 (two runs) | 3.1-3.3 | 26.3, 31.5 |
| Random 201, 4 million | 0.92 (one run) | 0.91-1.07 (two) | 14.7, 17.7 |
| Random 202, 4 million | 0.46-0.52 | 0.40-0.56 | 5.9, 8.1 |
| Skew, 16 workers | 9.3-10.8 | 5.2-7.6 | 14.3, 17.6 |
| Skew, 100 workers | 17.6-29.1 | 9.5-16.7 | 24.4, 38.3 |

The missing runs hit the script's timeout, which included generating the table. Allocation fell from 500 to between 190
and 260 bytes per row. On 32 cores the insurer table took 0.73-0.99 s against 1.59-1.80, but the start-up cache's
profiles were not controlled in that comparison, so the gain may not be this change's.

On 16 separate 2-core machines with 10 million rows each (af39298), the screen took 15.4 s and the count 2.5 s. The
representatives' scan took 2.5 s on the fastest machine and 5.0 s on the slowest, and sending their entries at least 1.3 s.
At 5d69afb a warm screen took 12.3 s without the balancing of rows, and one directly after a restart 23.5 s with it.

## Each change's own gain

CPU-seconds for 10 million rows in mapped segments, on a saturated shared machine. Differences under 10% are noise.

| Change | Before | After |
|---|--:|--:|
| Warm-up on 300,000 insurer rows, five passes; first count of the insurer table (14.4 on claims) | 33.9 | 14.1 |
| Closures for entities that recur on one worker, and linked lists of counted rows; claims | 24 | 10-11 |
| Two-way partial aggregation, sums in chunks, row counts as bytes, constant measures as one flag | 9.2-9.6 | 8.0-8.9 |
| Spilling, at 40% of the heap | 9.0-10.1 | 9.5-10.0 |
| Column indexes and cached segment tuples; 1,000 touched cells against a screen | 9 | 0.3 |
| Direct addresses for a segment's rare tuples; a whole incremental pass, 5 million rows, 219 rewrites | 2.0-2.1 | 0.66-0.69 |
| A checksum equation as the recheck, in place of a second screen | about 10 | 0.6-0.7 |

Three changes address the separate machines, and their gain in time was not measured by itself: faster workers get more
representatives (imposed speeds of 1 to 2 gave shares of 1 to 1.67); the next partitions are sorted during the
exchange; and the index may exceed the budget by a third, because five of 16 machines spilled up to 300 MB.
With all three (8a57c07), the screen on 16 machines took 18.4 s in a first pass and 17 s in a nightly one, in 76 rounds
instead of 18. That single run shows no gain. Compare it with one batch for each level (`MIN_BATCH_RECORD_COUNT`)
before keeping the overlap.

## Decisions

- **The hash owner resolves every group.** Choosing the largest holder saved 2.2 bytes per row
  ([resolver-assignment.md](resolver-assignment.md)), but no time, and needed forwarding of every request and a
  reduction. It was last present in a1422d1.
- **A partition is the unit of everything:** of the sort in the cache, of parallelism, of a checksum and of a batch of
  rounds. That removed buckets, sections, slices and waves. A checksum now covers 20,000 entries at any worker
  count, so small clusters ship longer fingerprints than before.
- **A sample plans the pass.** A worker cannot see that its unique keys recur on other workers. The estimate is low by
  half for groups of very uneven size (1.3 against 2.5 million policies), which has not changed a plan so far.
- **Spill, do not rescan.** Writing a record costs less than hashing its row again.
- **The warm-up uses generated rows.** A table's own rows appear only when its load commits, directly before its first pass.

## Whole passes with little memory

Single runs of `bench --nodes 1` on a shared machine. 25 million rows in 3,600 MB committed in 50 s, without the
checks, and with a request p99 of 330 to 400 ms. 5 million rows in 720 MB, the same ratio, aborted in the decisions, even
after the whole index was made to spill. So did 2 million rows with 30% dirty, which asked for 1.9 GB more. The
disputed rows have to spill, or be decided in key ranges, before such passes finish.

## What failed

- The estimate was 0.3 µs per row and the first version took 1.06, like the old one. It assumed 0.8 ns for adding a
  dictionary hash, which a microbenchmark confirms, but in the scan it takes 2.2.
- Partial aggregation without branches, so that misses overlap: 9.4-9.8 against 7.6-8.1. A masked read-modify-write takes 4 ns,
  and the same loop with a branch 1.6.
- Blocks of 16,384, 32,768 and 131,072 rows: 8.6-9.1, 8.0-8.9 and 8.3-9.1.
- Scanning again for the rows of a counted tuple took 11 CPU-seconds on claims, whose feeds repeat errors.
- Reverse lookups used the cached segment tuples too. On the 16 machines, filling that cache took a tenth of a pass's
  CPU samples, so only determinants use it now.
- A second level of closures (policy, then customer) was dropped after arithmetic: there are 0.6 customers per policy.
- Hash functions, in ns for cells of 10, 4-13 and 14-31 bytes: rapidhash 5.4, 10.6, 9.2; XXH3 7.4, 12.6, 14.0; wyhash
  9.8, 9.8, 19.2; komihash 7.0, 17.0, 16.7. A key cell needs two hashes, which the home-made function gave in 6 ns.

## Untried remedies

The profile is flat: decoding and hashing dictionary entries 26%, partial aggregation 14%, reading codes and adding hashes
14%, sorting 10%, bit codes 9%, grouping at the owner 8%, the exact count 12%.

| Remedy | Estimated gain |
|---|---|
| Keep the owners' index between passes, and apply only the changed rows | Most of the screen of a nightly pass; needs row addresses that survive compaction |
| Store a hash with each entry of a large dictionary | 20%, for about 88 bytes per row on disk |
| Use the cached segment tuples for determinants with few keys in a full pass too | 15% from the second pass on |
| Aggregate those determinants on codes before hashing | 10% |
| Keep a reverse lookup's loaded groups for later calls | Its scans, from the second call on |
