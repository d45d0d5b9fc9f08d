# The cost of the fixes after 06095eaa

Many of the fixes in `bug-*.md` touch the write path or a pass. They were measured together, not one by one:

    taskset -c 0-15 ./fdrepair bench --nightly --nodes 8 --rows 10000000 --seed 91378 \
      --idle-time 3s --write-time 5s --audit-rows 1000000

Median (range) of three alternating runs on an otherwise idle AMD EPYC guest. There was no warm-up run, and the first run,
which is of `06095eaa`, was the slowest. All checks of `bench` passed.

| | `06095eaa` | `dd42e607` |
|---|---|---|
| Load, s | 10.12 (9.85-17.79) | 10.35 (10.29-10.54) |
| First pass, s | 15.37 (14.10-19.10) | 15.49 (14.91-16.85) |
| Its rounds | 104 | 171 (170-171) |
| Its precision; recall | 0.9935; 0.9772 | 0.9928; 0.9772 |
| Merge of the feeds, s | 6.99 (6.22-7.50) | 7.46 (6.45-7.60) |
| Nightly pass, s | 2.49 (2.37-2.95) | 3.06 (3.02-3.23) |
| Its rounds | 81 (79-82) | 134 (134-135) |
| Its precision; recall | 0.9990; 0.9563 | 0.9994; 0.9557 |
| Write p50 without a pass, ms | 1.41 (1.28-1.42) | 1.43 (1.31-1.59) |
| Write p99 without a pass, ms | 3.62 (3.33-3.85) | 3.37 (3.36-3.89) |
| Write p99 during the nightly pass, ms | 36 (32-39) | 30 (28-50) |

The nightly pass takes 23% longer; the other times lie within the earlier range or below it. The likely cause is the added
rounds of [votes that continue while they progress](../bugs/long-chain-erases-row.md). Rounds cost more on many machines, which were not
measured. The fall of the first pass's precision by 0.0007 was not traced.

An earlier comparison, of `91185aa4` with seed 91377, had 70 and 101 rounds in the nightly pass, which took
2.89 s (2.85-3.00) before and 2.65 s (2.63-3.10) after. So the cost depends on the table.

## With the later fixes

The same command and method, for the fixes of key spellings, reviews, memory, restored copies and SQL threads. The last four rows are from the
last round of the [access benchmark](../../docs/benchmarks.md#reads-and-writes), which preceded each run.

| | `06095eaa` | `5aa5a866` |
|---|---|---|
| Load, s | 10.42 (10.14-16.51) | 10.29 (9.89-12.63) |
| First pass, s | 16.51 (13.81-18.71) | 16.29 (13.17-20.01) |
| Its rounds | 104 | 171 (170-171) |
| Merge of the feeds, s | 6.71 (6.29-7.13) | 6.84 (6.37-7.19) |
| Nightly pass, s | 2.92 (2.88-2.98) | 3.01 (2.55-3.06) |
| Its rounds | 82 (80-83) | 134 (130-138) |
| Write p50 without a pass, ms | 1.41 (1.37-1.53) | 1.29 (1.23-1.38) |
| Write p99 during the nightly pass, ms | 31 (31-35) | 30 (28-32) |
| Java reads, 1,000/s | 58.2 (53.2-59.5) | 52.9 (51.0-55.4) |
| Java writes, 1,000/s | 20.9 (20.4-21.0) | 20.9 (20.5-22.0) |
| SQL reads, 1,000/s | 35.9 (33.4-36.7) | 34.8 (33.3-34.9) |
| SQL writes, 1,000/s | 20.0 (19.8-20.0) | 19.0 (17.6-19.4) |

Java reads are 9% slower and SQL writes 5%; neither was traced to a fix. A comparison of `781457d9` had a first pass of 12.70 s (12.22-16.60)
before and 15.52 s (15.34-16.67) after, and a nightly pass of 2.80 s on both. Three runs therefore cannot resolve a pass's cost below about 20%.

## With the fixes of default keys, wide segments and full disks

The same command and method. The host was noisier: the first run of each build waited for its CPUs, and latencies are those of the table's first phase.

| | `06095eaa` | `e97ab771` |
|---|---|---|
| First pass, s | 16.34 (12.26-46.39) | 18.91 (16.96-27.13) |
| Its rounds | 104 | 175 |
| Merge of the feeds, s | 9.03 (7.42-9.82) | 7.63 (6.54-7.92) |
| Nightly pass, s | 3.65 (3.05-3.98) | 3.26 (2.70-3.45) |
| Its rounds | 82 | 137 (134-138) |
| Write p50 during the first pass, ms | 10.6 (7.9-40.4) | 12.1 (10.4-19.0) |
| Write p99 during the first pass, ms | 126 (62-381) | 153 (147-198) |

Each median time lies within the earlier build's range. The pooled scores of [every table and timeline](../../docs/users/quality.md) are equal at `f46f5f96`
and `e97ab771`, so the fixes of default keys and reference tables do not change them.
