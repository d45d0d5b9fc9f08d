# The night on one machine, beside the last release

    fdrepair bench --nightly --nodes 8 --rows 10000000 --write-time 5s

The versions alternated on 32 cores of an AMD EPYC that ran nothing else, with a new seed for each comparison. The host's load differed between
comparisons, so only neighboring rows compare. The first comparison had `--write-time 10s`, and the second skipped the checks; the others passed them.

| Seconds, three runs | Nightly pass | Merge | Night | First pass |
|---|---|---|---|---|
| `703d3f02` | 2.4, 1.8, 2.1 | 7.1, 5.8, 6.8 | 9.8, 7.8, 9.3 | 22.2, 12.4, 12.2 |
| `b3fc3804`, with the wrong-answer bugs fixed | 2.2, 2.2, 1.8 | 6.2, 6.1, 5.0 | 8.8, 8.5, 7.0 | 10.2, 10.6, 8.5 |
| `703d3f02` | 2.9, 3.2, 2.7 | 10.1, 11.3, 7.9 | 13.5, 14.9, 11.0 | 12.5, 16.2, 13.0 |
| `67825709` | 2.8, 2.1, 2.8 | 6.6, 4.6, 8.4 | 9.9, 7.0, 11.6 | 11.9, 14.2, 10.3 |
| `703d3f02` | 2.2, 2.1, 1.8 | 7.4, 6.0, 5.4 | 9.8, 8.3, 7.4 | 10.1, 7.2, 6.9 |
| **`5a5387d0`** | **1.4, 1.4, 1.3** | **4.0, 3.7, 3.7** | **5.6, 5.3, 5.2** | 7.2, 7.5, 6.5 |

The nightly pass is 1.5 times as fast and the merge 1.6 times, against goals of 3 and 5. Two costs rose: the write p99 during the merge, from about 19 ms to 62 to 84 ms,
and the CPU time of the whole run by a fifth, probably through the longer warm-up and the index's second copy.

## The release beside 703d3f02

Alternating runs of `bench --nightly --nodes 8 --rows 10000000 --write-time 5s` on an idle guest with 32 cores. **`05595f80` passed all of the benchmark's checks** three times. The host took CPU time from the first run of `703d3f02`.

| | `703d3f02` | `05595f80` |
|---|---|---|
| Load, s | 14.6, 7.1, 7.0 | 6.6, 6.6, 7.4 |
| First pass, s | 12.7, 7.3, 6.4 | 7.0, 6.5, 7.2 |
| Merge, s | 7.1, 5.8, 5.4 | 2.4, 2.2, 2.6 |
| Nightly pass, s | 2.20, 1.88, 1.85 | 1.34, 1.26, 1.31 |
| Night, s | 9.7, 7.9, 7.4 | 4.0, 3.7, 4.1 |
| Write p99 in the merge, ms | 19, 18, 17 | 40, 40, 47 |
| Write p99 in the first pass, ms | 672, 51, 51 | 79, 87, 91 |

The medians give 1.4 for the nightly pass, 2.4 for the merge and 2.0 for the night. The first pass on eight nodes has gained nothing, and both p99s are worse.

The first pass of one node on 16 cores, with its checks, on two such guests:

| Guest | Seconds |
|---|---|
| First | `703d3f02`: 6.64, 5.86, 6.24. `a1f42d76`: 4.44, 4.15, 4.50. DuckDB's first repair, after each: 8.23 to 9.18, median 8.78 |
| Second | `89c09be8`: 4.95, 4.81, and 6.86 on a contended host. `10645981`: 3.98, 4.35, 4.07 |

That is 2.0 times DuckDB on one guest, and 2.2 across the two for the later build.
