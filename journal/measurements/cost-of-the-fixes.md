# What the fixes of 0.3.1 cost the nightly case

`fdrepair bench --nightly --nodes 8 --rows 10000000 --write-time 5s` on an otherwise idle AMD EPYC guest with 32 cores, alternately, with a new seed in each run. All checks passed in all six runs.
The host was busy during the first pair: the guest's CPUs waited for 296 s and 27 s there, and for under 3 s in the others.

| Seconds | 0.3.0 (`a7471cfe`) | `6b4e9c0a` |
|---|---|---|
| First pass | 11.26, 6.76, 6.62 | 8.41, 6.77, 6.45 |
| Merge of 30 feeds | 3.18, 2.45, 2.41 | 2.83, 2.42, 2.40 |
| Nightly pass | 1.69, 1.35, 1.33 | 1.49, 1.36, 1.43 |
| The night | 5.07, 4.01, 3.96 | 4.54, 3.98, 4.03 |

Every median lies within the range of 0.3.0. The storage benchmark's 4% for [event chains](../design/event-chains.md) do not show in the merge. The workload has no directive, no SQL and no undo, so it does not measure those fixes.

## After the later fixes

The same command with `--seed 81207`, on another idle guest of that kind. All checks passed in all six runs. The guest's CPUs waited for 84 s in the first run of 0.3.0, and for 5 to 36 s in the others.

| | 0.3.0 (`a7471cfe`) | `3d878d91` | Ratio of the medians |
|---|---|---|--:|
| First pass, s | 10.15, 7.18, 6.87 | 7.53, 8.29, 7.44 | 1.05 |
| Index build, s | 9.21, 6.08, 6.14 | 6.95, 7.29, 7.07 | 1.15 |
| Merge of 30 feeds, s | 2.43, 2.55, 2.44 | 2.60, 2.61, 2.58 | 1.07 |
| Nightly pass, s | 1.40, 1.36, 1.33 | 1.53, 1.44, 1.43 | 1.06 |
| The night, s | 4.04, 4.11, 3.98 | 4.33, 4.27, 4.23 | 1.06 |
| Write p99 in the merge, ms | 46, 42, 51 | 35, 37, 40 | 0.81 |

So the fixes cost the merge and the nightly pass 6 to 7%, which is outside the range of 0.3.0. These runs do not say which fixes cost it.

## After the speed changes

The same command with `--seed 90417`. All checks passed. **The host was busy:** the guest's CPUs waited for 168 to 406 s in all runs but the last one of `0b4ab80b`, so small differences mean nothing.

| | 0.3.0 (`a7471cfe`) | `0b4ab80b` |
|---|---|---|
| First pass, s | 12.25, 6.98, 9.81 | 13.20, 9.58, 6.89 |
| Index build, s | 9.57, 5.96, 10.70 | 3.54, 4.23, 2.01 |
| Merge of 30 feeds, s | 3.67, 3.55, 2.41 | 2.28, 2.96, 2.15 |
| Nightly pass, s | 1.97, 1.56, 1.38 | 1.40, 1.77, 1.29 |
| The night, s | 5.86, 5.32, 3.99 | 3.89, 4.94, 3.63 |
| Write p99 in the merge, ms | 72, 120, 42 | 28, 37, 24 |

The write p99 in the merge is still above the 18 ms of `703d3f02`.
