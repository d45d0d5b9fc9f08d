# The rounds of the inference

## Problem

On 64 two-core machines the nightly inference took 114 rounds at `9541c1cf`, against a target of 60. Each waits for the slowest machine.
At `c2dae0b9` one node logged these phases:

| Phase | Rounds | Seconds |
|---|--:|--:|
| Statistics | 2 | 1.02 |
| Unambiguous repairs | 12 | 4.82 |
| Iteration 0 | 19 | 4.08 |
| Iteration 1 | 14 | 0.66 |
| Iterations 2 to 4 | 28 | 0.46 |
| Four steps of the fallback, and the last count | 18 | 0.23 |

So half of the rounds take 6% of the time. A round with few rows costs about 15 ms [through the hubs](../design/exchange.md#hubs).

## Method

An in-process harness, which is not in the repository, runs a first pass, applies the feeds of `bench --nightly` with their history,
and traces a full pass. It has no client edits. *The large table* is 16 million insurer rows on 16 workers, with
`placeholder-share=0.0075`. Rounds and scores repeat exactly. CPU times on the shared machine varied tenfold, so none is reported.

## Steps

| Change | Its own effect |
|---|---|
| Reductions share the rounds of other messages (`6ed3589f`) | The status, the majority samples, the error counts, the placeholders and the route of the votes lose their own rounds. The total was not recorded |
| Four batches of lookups before the vote instead of six, and 3, 2, 1, 1, 1 in the iterations instead of 6, 2, 2, 1, 1. From its second batch, a search in a vote requests all groups that it has examined (`89ed1bae`) | 18 rounds at equal quality, by the commit's message |
| A rule is probed for shared values once per pass, and the counts of violations are a reduction (`2f53c394`) | Late rounds become small enough for the hubs. Not measured alone. After these three, 64 machines took 93 rounds |
| Three iterations instead of five, and a fallback that leaves all upstream groups at once (`7f5677ff`) | The large table: 83 → 63 rounds, and 263 → 248 wrong rewrites. On a dense insurer table the fallback alone took 78 rounds instead of 77, and both together 62 |
| After the first vote, only majorities of over 256 rows are sampled (`85392f70`) | Sampling from 32 rows had added a call of lookups after the second vote of the large table. It is gone again |

The late iterations decided almost nothing. On the large table, iterations 2 to 4 repaired the same three rows. Two of them passed a
detached NULL up their chain of rules, by one rule per iteration. The third moved between two customers until the fallback cleared it.

Correct and wrong rewrites, summed over the seeds:

| Tables | Five iterations | Three |
|---|--:|--:|
| `claims`, first pass, 3 seeds | 20,993; 152 | 20,993; 152 |
| `insurer`, first pass, 2% errors | 19,283; 108 | 19,283; 108 |
| `logistics`, 3 seeds | 10,414; 319 | 10,414; 318 |
| `random`, 10 seeds | 3,110; 275 | 3,110; 274 |
| `claims`, nightly, 2 seeds | 25,520; 17 | 25,520; 17 |
| `billing` timeline, 4 seeds | 17,135; 583 | 17,131; 584 |
| `purchasing` timeline, 4 seeds | 15,869; 1,874 | 15,868; 1,877 |

The builds of the timelines also differ in other commits. The four public tables have equal scores. Small tables gain no rounds:
`claims` ends before the fourth iteration, and the worst seed of `logistics` went from 62 to 66, because a step of the fallback now has lookups.

## What failed

- **Predicted lookups in the rounds of the support** (`c879bc58`, removed by `dd2c460f`). A search on the counts alone requested each
  iteration's first batch. The large table took 63 rounds instead of 67, but 4% more bytes, and had 250 wrong rewrites instead of 241.
  The saved rounds were small ones, and the first use of the routes, which is expensive, moved from mostly one batch to two.
- **Three batches before the vote** raised the wrong rewrites of a first pass on `claims` from 152 to 205, and two batches to 475, even
  if a search requests all examined groups. The nightly scores did not change.
- **One batch in iteration 1** raised those of `logistics` from 319 to 367. With two instead of three in iteration 0 as well, they were 432.
- **No lookups in the last iteration** raised those of `random` from 272 to 283.
- **Eight batches and eight iterations** did not make the late iterations converge: the dense insurer table took 117 rounds and had 130
  wrong rewrites instead of 108.

## Wrong guesses

The number of rounds was taken for the reason that the inference grows with the cluster. From 16 machines at `2f53c394` to 64 at `c2dae0b9`
it grew by 4.0 s, of which everything after iteration 1 accounts for 0.5 s. Most of the rest is waiting in the large rounds.

## What is left

**The target of 60 is missed.** At `009223c3` the large table takes 66 rounds: 14 before the first count, 22, 12 and 9 in the
iterations, and 9 in the fallback. A nightly pass over 2 million rows of `claims` takes 38. These remedies are untried:

- Track a route's columns before its first lookup. That saves a round in each batch with a new route, two on the large table.
- Send the overruled edits without repeating the support's first round, which saves one round per iteration with a disputed edit.
- Load the groups that a repair enters, and locate the duplicates of a majority, during the vote. A count could then take two rounds instead of four.
- Give a row the groups that it requested in the previous phase in its first batch, so that fewer batches reach the same depth.
