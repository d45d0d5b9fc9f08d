# Quality after the eight fixes of wrong repairs

`e273ac4d` has the rules for [a value's form](../bugs/form-of-a-value.md), for shared keys and long chains, and for
[a source's own copies](../bugs/copies-outvote-their-source.md). **It is the oracle of the speed work:** `bench quality --json` prints a
`log_digest` that a faster build must repeat.

The commands are those of [quality.md](../../docs/users/quality.md), with seeds from 53001, which no fix was developed on. `hierarchy` has chains of 8 to 20
rules and up to six errors per row. Each cell has precision, recall and error reduction. The last two columns are the share of right
decisions above a confidence of 0.99.

| Tables | `703d3f02` | `e273ac4d` | Precision between seeds, before | Confident, before | After |
|---|---|---|---|--:|--:|
| Hospital | 0.958, 0.894, 0.855 | 0.958, 0.894, 0.855 | | 0.948 | 0.948 |
| Flights | 0.886, 0.822, 0.800 | 0.889, 0.826, 0.805 | | 0.969 | 0.969 |
| Beers | 0.917, 0.055, 0.050 | 0.913, 0.055, 0.050 | | 1.000 | 1.000 |
| Tax | 0.733, 0.011, 0.011 | 0.733, 0.011, 0.011 | | 0.969 | 0.969 |
| `insurer` | 0.993, 0.976, 0.971 | 0.994, 0.976, 0.973 | 0.991 to 0.995 | 1.000 | 1.000 |
| `insurer`, repeated errors | 0.979, 0.936, 0.926 | 0.980, 0.935, 0.926 | 0.975 to 0.985 | 0.999 | 0.999 |
| `insurer`, 20% dirty | 0.992, 0.977, 0.972 | 0.994, 0.977, 0.973 | | 1.000 | 1.000 |
| `claims` | 0.989, 0.950, 0.940 | 0.989, 0.950, 0.940 | 0.974 to 0.999 | 1.000 | 1.000 |
| `logistics` | 0.957, 0.849, 0.837 | 0.960, 0.849, 0.840 | 0.947 to 0.985 | 1.000 | 1.000 |
| `hierarchy` | 0.949, 0.939, 0.897 | 0.949, 0.939, 0.896 | 0.931 to 0.973 | 0.999 | 0.999 |
| `random` | 0.907, 0.733, 0.672 | 0.910, 0.735, 0.675 | 0.798 to 0.998 | 0.996 | 0.996 |
| `billing`, nightly | 0.960, 0.820, 0.785 | 0.957, 0.819, 0.781 | 0.936 to 0.974 | 0.981 | 0.985 |
| `billing`, every 5 writes | 0.960, 0.831, 0.791 | 0.958, 0.829, 0.786 | 0.950 to 0.966 | 0.982 | 0.986 |
| `purchasing`, nightly | 0.931, 0.829, 0.791 | 0.940, 0.839, 0.807 | 0.906 to 0.959 | 0.991 | 0.993 |
| `purchasing`, every 5 writes | 0.946, 0.838, 0.801 | 0.949, 0.851, 0.820 | 0.933 to 0.964 | 0.988 | 0.992 |
| `rental`, nightly | 0.931, 0.769, 0.736 | 0.931, 0.770, 0.737 | 0.903 to 0.957 | 0.987 | 0.988 |

No pooled score fell by more than its spread between seeds. Beers has no seeds, and one more wrong rewrite of 263. The largest loss is on
`billing`. It came with the rules for a value's form, probably because a mistaken edit in an uncommon shape is now plausible.

More edits are now kept, the right and the wrong ones:

| Timeline | Correct edits overwritten | Mistaken edits spread | The latter between seeds, before |
|---|---|---|---|
| `billing`, nightly | 48 to 56 of 16,031 | 65 to 74 of 438 | 8 to 24% |
| `billing`, every 5 writes | 250 to 254 | 96 to 108 | 16 to 29% |
| `purchasing`, nightly | 116 to 55 of 8,366 | 58 to 65 of 246 | 19 to 28% |
| `purchasing`, every 5 writes | 204 to 112 | 45 to 64 | 12 to 25% |
| `rental` | 187 to 187 of 16,387 | 22 to 27 of 280 | 6 to 12% |

## Earlier figures, with seeds from 4001

"fdrepair" is `703d3f02`.

### Tables that people edit

`./fdrepair bench timeline --workload NAME --seed S [--pass-every 5]`, pooled over the seeds 4001 to 4003. The lines for
`billing` with frequent passes omit seed 4001, on which one pass of either build aborts at the rewrite limit.

| Timeline | Passes | System | Precision | Recall | Correct edits overwritten | Mistakes spread | Identifiers set to NULL | Error reduction |
|---|---|---|--:|--:|--:|--:|--:|--:|
| billing | nightly | fdrepair | 0.950 | 0.815 | 0.4% | 14.2% | 6 | 77.5% |
| billing | nightly | `bac4071` | 0.936 | 0.818 | 0.5% | 15.1% | 4 | 76.5% |
| billing | nightly | Majority vote | 0.482 | 0.345 | 10.7% | 7.7% | 0 | -6.9% |
| billing | every 5 writes | fdrepair | 0.951 | 0.821 | 2.1% | 19.7% | 4 | 77.2% |
| billing | every 5 writes | `bac4071` | 0.943 | 0.818 | 2.2% | 17.9% | 0 | 75.2% |
| billing | every 5 writes | Majority vote | 0.289 | 0.297 | 64.4% | 9.2% | 0 | -65.5% |
| purchasing | nightly | fdrepair | 0.930 | 0.832 | 0.9% | 17.5% | 0 | 78.6% |
| purchasing | nightly | `bac4071` | 0.888 | 0.771 | 1.8% | 16.0% | 0 | 68.4% |
| purchasing | nightly | Majority vote | 0.491 | 0.264 | 25.9% | 14.1% | 0 | -1.3% |
| purchasing | every 5 writes | fdrepair | 0.936 | 0.841 | 3.2% | 16.2% | 0 | 77.4% |
| purchasing | every 5 writes | `bac4071` | 0.899 | 0.780 | 5.5% | 14.7% | 0 | 67.1% |
| purchasing | every 5 writes | Majority vote | 0.304 | 0.215 | 80.8% | 11.5% | 0 | -36.0% |

Keeping edits has a price: more of the mistaken ones spread. On `purchasing`, 1 to 3% of the correct edits
are still overwritten, and a run of `billing` sets up to 4 correct identifier cells to NULL.

### A held-out table

`rental` was written without sight of the engine, and no change was tuned on it. The figures are totals of
`./fdrepair bench timeline --workload rental --seed S --rows 20000` over the seeds 9301 to 9305.

| System | Precision | Wrong rewrites | Recall | Precision above a confidence of 0.99 |
|---|---|---|---|---|
| fdrepair | 0.943 | 1,357 | 0.824 | 0.992 |
| `bac4071` | 0.923 | 1,870 | 0.822 | 0.986 |

### Static tables

Each line gives the arguments of `./fdrepair bench quality --seed 4001`, whose default is the insurer
workload with 1 million rows. The figures are pooled over the seeds.

| Arguments | Precision (range) | Recall (range) | Error reduction | `bac4071`: precision; recall |
|---|--:|--:|--:|--:|
| `--seed-count 3` | 0.992 (0.991 to 0.993) | 0.978 (0.976 to 0.979) | 0.973 | 0.993; 0.978 |
| `--seed-count 3 -P error-rate=0.008 -P repeated-error-rate=0.002` | 0.978 (0.976 to 0.980) | 0.939 (0.937 to 0.941) | 0.928 | 0.977; 0.940 |
| `--rows 200000 -P error-rate=0.2` | 0.993 | 0.977 | 0.972 | 0.990; 0.977 |
| `--workload claims --rows 200000 --seed-count 6` | 0.995 (0.989 to 0.999) | 0.975 (0.956 to 0.986) | 0.971 | 0.993; 0.978 |
| `--workload logistics --rows 100000 --seed-count 10` | 0.962 (0.953 to 0.971) | 0.853 (0.838 to 0.861) | 0.844 | 0.948; 0.850 |
| `--workload random --rows 100000 --seed-count 30` | 0.906 (0.758 to 0.987) | 0.774 (0.550 to 0.952) | 0.705 | 0.881; 0.777 |

`--dataset DIR` evaluates a table from `dirty.csv`, `clean.csv` and `rules.fd`. The following ones and their ground
truth are from the Raha repository (BigDaMa/raha) and are not included here.

| Table | Precision | Recall | `bac4071`: precision; recall |
|---|--:|--:|--:|
| Hospital | 0.958 | 0.894 | 0.958; 0.894 |
| Flights | 0.886 | 0.822 | 0.875; 0.811 |
| Beers | 0.917 | 0.055 | 0.863; 0.055 |
| Tax | 0.733 | 0.011 | 0.739; 0.011 |

Most errors in Beers and Tax violate no rule. Half of the times in Flights are wrong, so a real pass
over it needs `--max-rewrite-share 1`.

### Confidence

The decisions of the runs above. `insurer` is the first line of the static tables.
The last column is the mean share of the wrong decisions that is among the least
confident ones: a tenth of all, or twice the error rate if that is more.

| Tables | Decisions above 0.99 | Share of them that is right | Found by review |
|---|--:|--:|--:|
| `insurer` | 79% | 1.000 | 90% |
| `claims` | 83% | 1.000 | 100% |
| `logistics` | 87% | 1.000 | 86% |
| `random` | 68% | 0.998 | 93% |
| `billing`, nightly | 32% | 0.988 | 47% |
| `billing`, every 5 writes | 27% | 0.985 | 67% |
| `purchasing`, nightly | 44% | 0.990 | 56% |
| `purchasing`, every 5 writes | 38% | 0.989 | 70% |
| Hospital | 97% | 0.948 | 10% |
| Flights | 5% | 0.969 | 60% |
| Beers | 79% | 1.000 | 75% |
| Tax | 51% | 0.969 | 34% |
