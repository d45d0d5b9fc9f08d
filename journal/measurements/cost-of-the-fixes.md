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
