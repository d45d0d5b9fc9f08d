# Removing work from the nightly inference

## Goal and result

The goal was half the inference's CPU time per dirty row, after [tuning had failed](cpu-per-dirty-row.md). **It was missed:** the steps below remove about a fifth,
most of it outside the clear repairs. That share is a sum of the profiles below. No alternating runs of whole passes isolate it.

## Method

Two workers in one process repair 4 million `insurer` rows in real stores, with a node's JVM options on four cores: a first pass, the index build, two nightly feeds, and
14 nightly passes with 39,000 minority rows. The figures are milliseconds of async-profiler's CPU samples per pass, over the last seven. **Each is one run on an overloaded machine.**
*Reference* is the difference, the recheck and the patch in the same two runs. No step changed those, so they show the noise.

## Each step

| Step | Part | Before, after | Reference | Rounds |
|---|---|---|---|--:|
| Of a majority with three times its rival's weight, the least key hash and about two more rows vote, instead of 32 | Searches | 407, 263 | 1,210, 1,221 | |
| The error statistics sample the minority rows beyond 32,000 violating groups, instead of 500,000 | Statistics | 226, 118 | The same | |
| The retraction check summarizes only its own groups | Resolvers | 301, 242 | The same | |
| Traits are counted in a direct array | Traits | 82, 50 | 1,221, 1,135 | |
| Source words are hashes | Formats | 50, 41 | The same | |
| Counts are tested before markers | Violations and outcomes | 286, 237 | The same | |
| A sample beyond 8,000 groups; 16,000 was kept | Statistics | 93, 56 | 793, 898 | |
| The retraction check reads its rows in ascending order, and expects rows after a load | Its histories | 113, 77 | The same | -1 |
| The isolated markers share the statistics' round | | | | -2 |
| A value's sharing is probed by two counts instead of a reverse lookup; 3 million rows | Lookups and routes | 174, 105 | 756, 659 | -4 |
| The retraction check first reads one witness per majority; 3 million rows, 24 workers | Its histories | 77, 18 | 901, 883 | +6 |
| | Messages and resolvers | 559, 512 | The same | |

With two workers the witnesses gain only 40 ms, so they start at 25,000 reloaded cells per worker. A profile of 64 machines had a sixth of the pass's CPU time in that check.

Three steps have no figure of their own:

- The workers of a node share the columns' models. Two workers had spent 145 ms per node on them, of about 600 ms of inference at 850,000 rows.
- Searches run in tasks of 8 instead of 128, and the sample is read on all cores. Both were serial on a node of four cores.
- The changes to [stealing](../design/tasks.md#on-64-machines).

## Quality

The first two steps, the traits and the probes can change a log. Precision and recall on seeds from 61001, before [the fix for markers](../bugs/markers-and-copies-under-prefer.md) and after all steps:

| Tables | Before | After |
|---|---|---|
| `insurer`, 2 seeds | 0.9934, 0.9749 | The same |
| With repeated errors, 2 seeds | 0.9794, 0.9360 | The same |
| With 20% dirty rows | 0.9932, 0.9755 | The same; 123 damaged cells instead of 122 |
| `claims`, 3 seeds | 0.9966, 0.9753 | The same |
| `logistics`, 6 seeds | 0.9653, 0.8544 | The same |
| `hierarchy`, 6 seeds | 0.9572, 0.9622 | The same |
| `random`, 14 seeds | 0.8440, 0.5846 | The same |
| `billing`, 2 timelines | 0.9607, 0.8511 | The same |
| `purchasing`, 2 timelines | 0.9397, 0.8691 | 0.9395, 0.8682, since that fix |
| `rental`, 2 timelines | 0.8901, 0.7335 | The same |

The generated tables have 50,000 to 300,000 rows. The four public tables were not run.

With a sample beyond 8,000 groups, three `insurer` tables of a million rows and two of `logistics` had equal scores. Six of `random` with 600,000 rows went from 0.8593 and 0.6307 to
0.8592 and 0.6303. The sample costs sensitivity: a default value must fill proportionally more minority cells to be recognized.

## Failures and wrong guesses

- **"The clear repairs wait for instructions."** Running each of their four stages on 32 rows at a time changed nothing: 844 ms against 868.
- **Skipping the minority rows in the retraction check** cost 41 ms to find them, and saved about as much.
- **"The probes are expensive, because every worker repeats them."** Their answers took 8 ms. The routes that only they needed took most of the gain above.
- **A flat implementation of the clear repairs** was again not built. A row takes 23 µs: 6 to read, 3 for its violations, 7 to decide, 3 to check and 2 to encode, and no method has 5% of
  that. One reloaded cell against clear majorities, half of the rows, might take 10 µs. That is 6% of the pass, for a second copy of six classes.
- **Stealing the vote's searches** was not built. After the first step they are under 5% of a pass's CPU time.

## Next

- On 64 machines, three late votes each broadcast a few reverse lookups, which scans a column on every worker: 50 to 140 ms in the median, and 1.5 s of the pass in all.
  Probably no key column of those lookups is selective enough for a route at 640 million rows. An index of two columns would serve them.
- The retained index could count each group's copies when it is built, which would end the retraction check.
- A route's first use sends every changed row once more, 83 ms before the probes changed.
