# Fast paths and fewer rounds in inference

## Problem

Inference took 22 s of a 51 s pass on 16 machines. On 4 million insurer rows, 76% of the dirty rows took
the fast path. Another 11% were stale addresses, which conflict with seven groups each, and they caused
about 70% of the first sweep's search time and of its lookups. Inference and the class stage had 142
rounds, many of them reductions of a few numbers.

## Result

8 million insurer rows with 80,000 dirty rows and 0.75% placeholders, 2 workers of 2 threads on 5 shared
cores of an AMD EPYC, G1 with a 64 MB young generation. Three alternating processes each, passes 4 and 5.
*Own* excludes the group counter and the collector, by async-profiler's stacks. The other times include the
counter's gains between the same commits.

| | Own CPU per dirty row, µs | Inference, s | Inference, core-s | Classes, s | Rounds: inference + classes + recheck |
|---|---|---|---|---|---|
| `c6dc393` | 58, 74, 66 | 2.45-3.33 | 8.3-11.0 | 0.23-0.35 | 72 + 67 + 3 |
| `462ab03` | 25, 25, 25 | 1.19-1.34 | 4.5-4.9 | 0.02-0.04 | 36 + 21 + 1 |

The stage's own allocation is still 14 KB per dirty row. On 2 million rows (single runs), inference fell
from 3.0 to 1.5 s at 5% dirty rows and from 12.5 to 6.1 s at 20%. It is linear in the dirty rows; at 20%
a third of it is collection pauses.

## Steps

Single runs and profiles.

| Change | Its own effect |
|---|---|
| A copied block follows one hypothesis, without costs | Together with the next line, the searches take 0.49 instead of 1.18 s of profile samples |
| A row whose key is probably wrong skips the first sweep's lookups | 7,264 lookups of 260 rows become 176 |
| Statistics from one sorted `long[]`, in shared reductions | 3 rounds instead of 6 |
| The first count returns whole placeholder groups; a recount returns the contested majorities | 15 rounds fewer |
| No reduction before each batch of lookups | 7 rounds fewer |
| The recheck uses the class stage's last count | 2 rounds fewer |
| The row sample comes from the key indexes | Hashing all primary keys was 0.29 s of a 10-million-row node's wall time |
| Batched cell reads; cached value costs; encoded explanations and pending rewrites; caches dropped while a row waits | Not measured separately |

The value sample is concatenated in the reduction tree, instead of being decoded and merged at every
level. Building the value models costs every worker 20 to 50 ms, whatever the table's size. With 200
workers and 24 million rows, no other step of this stage had a large fixed cost.

## What lowered quality

Correct cells damaged, on two insurer tables of 1 million rows and two of 500,000 with repeated errors.

| Variant | Insurer | Repeated |
|---|--:|--:|
| Start | 179 | 717 |
| Copied blocks | 177 | 717 |
| One batch of lookups in the first sweep | 283 | 819 |
| ... with copied blocks, and unverified rows left to the next sweep | 228 | 767 |
| Two batches in the second sweep | 274 | 914 |
| One batch in the third sweep | 275 | 1,252 |
| Three batches in the third sweep, with copied blocks | 177 | 717 |
| Final design | 153 | 605 |
| ... with the reverse lookups one batch earlier | 179 | 703 |
| ... with no lookups for a suspect key before its reverse lookup | 226 | 621 |

The last batch of each sweep serves few rows, and was expected to be dispensable. Those rows are the ones
whose wrong hypothesis overwrites dozens of cells, so all seven batches stay.

## Wrong guesses

- **"The row is alone" fails in large groups.** At 4 million rows, a quarter of the stale addresses missed
  the new path, because other rows of their area code had the same wrong state by chance. Now only two of
  the groups must show the row alone.
- **Chance and repetition look alike.** Treating every value under 0.1% of its group as a chance
  coincidence hid repeated errors (607 damaged cells became 757). That applies only beyond 64 rows now,
  which changed no figure on tables of up to 1 million rows. Its effect on billions is not measured.
- **Skipping the first sweep for every suspect key** lowered the error reduction on tables of 300 rows from
  0.627 to 0.620. It is limited to determinants whose blocks are rare.

## A cost for rare blocks

The copied-block path also decides ties, which gained 0.002 of error reduction on random tables and lost
0.001 on logistics. Charging a block more under a determinant whose keys are wrong more often made up for it:

| Cost | Random: recall / error reduction | Logistics | Repeated errors |
|--:|---|---|---|
| 0 | .730 / .665 | .851 / .841 | .920 / .877 |
| 1 | .729 / .666 | .851 / .844 | .921 / .883 |
| 2 | .729 / .666 | .851 / .846 | .921 / .883 |
| 4 | .723 / .660 | .851 / .847 | .919 / .886 |

It is 1.5.

## Quality on new seeds

Mean precision / recall / error reduction of `./fdrepair bench quality --seed 5001`, with the arguments of
[quality.md](../../docs/users/quality.md).

| Tables | `c6dc393` | `462ab03` |
|---|---|---|
| Insurer | .9869 / .9748 / .9648 | .9875 / .9748 / .9655 |
| Placeholders | .9908 / .9830 / .9759 | .9917 / .9831 / .9768 |
| Repeated errors | .9584 / .9327 / .9016 | .9576 / .9327 / .9010 |
| 20% dirty | .9867 / .9747 / .9645 | .9868 / .9747 / .9647 |
| Logistics | .9618 / .8531 / .8408 | .9651 / .8535 / .8444 |
| Random | .8885 / .7169 / .6505 | .8880 / .7150 / .6494 |
| Random, 300 rows | .8640 / .7376 / .6190 | .8664 / .7410 / .6246 |
| Tax | .6466 / .0099 / .0079 | .6343 / .0096 / .0074 |

The key indexes use another hash seed than the old sample did, so they select other rows. Given the new
seed, the old code has exactly the new figures on Tax, and .8877 / .7160 / .6493 on the random tables. Over
seven seeds its precision on Tax ranged from .634 to .673. The remaining 0.001 of recall on random tables
is the price of the cost for rare blocks: without it the new code has .8878 / .7165 / .6503.
