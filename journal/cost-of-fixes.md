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
rounds of [votes that continue while they progress](bug-long-chain-erases-row.md). Rounds cost more on many machines, which were not
measured. The fall of the first pass's precision by 0.0007 was not traced.

An earlier comparison, of `91185aa4` with seed 91377, had 70 and 101 rounds in the nightly pass, which took
2.89 s (2.85-3.00) before and 2.65 s (2.63-3.10) after. So the cost depends on the table.
