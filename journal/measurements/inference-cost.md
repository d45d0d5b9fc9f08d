# The cost of inference

## Problem

The first search took a third of a pass's CPU time, and its reverse lookups another quarter: they
scanned the table for 17 determinants and broadcast every key.

## Result

Per dirty row, on 2 million insurer rows and 8 in-process workers, without the time inside the group
counter. Three alternating runs each, on a 32-core AMD EPYC machine with a load average near 80, so the
times are high and noisy. The other figures are exact.

| | CPU, µs | Allocated, KB | Lookups | Bytes shipped | Rounds in all |
|---|---|---|---|---|---|
| Commit d573ea3 | 661, 726, 519 | 265 | 6.85 | 944 | 84 |
| After the changes below | 164, 114, 187 | 41 | 2.45 | 420 | 72 |

## Steps

Single runs, each on top of the previous one. None lowered insurer precision by more than 0.001.

| Change | CPU, µs | Allocated, KB | Lookups |
|---|---|---|---|
| Start | 724 | 268 | 6.85 |
| Measured together: no search for an outvoted cell, one expansion, lazy re-evaluation, size-only lookups, majorities examined only if contested, 1,024 sampled values | 326 | 82 | 3.52 |
| No verification of the fast path, one closure per move, 7 lookup batches instead of 10 | 249 | 72 | 3.22 |
| No moves that their own consequences undo, no detaching of an outvoted key | 170 | 48 | 2.79 |

Verifying the fast path by a lookup was expected to matter and changed no figure by more than 0.001:
the next sweep's recount finds the same contradictions.

## Reverse lookups

Removing them lowers insurer precision from 0.993 to 0.976, so they stay, in one batch and under a
budget that depends only on global counts. Two determinants make about three quarters of the requests. With the
budget in force, 10 million rows have precision 0.989, against 0.991 for 1 million without it.

## Serial sections

On 6 million rows with 0.75% placeholder phones and 2 workers, the stage took 12.9, 11.9 and 12.8
core-seconds including the counter. Collecting the dissenting cells in parallel, re-evaluating the
unedited row lazily, reading summaries without copying them, and rewriting placeholders after the first
sweep instead of before it gave 10.5, 11.1 and 11.7 (three passes in one JVM each), and 5 fewer rounds.
Saving the recount after the placeholders was expected to gain more; most of its time appears to go to
the changed cells, which a later call still has to ship.

Testing a placeholder again after the first sweep was a mistake: rows with NULL had adopted it by then,
a small one no longer qualified, and precision on random seed 5 fell from 0.946 to 0.832.

## What the scan budget trades

Precision at 10 million rows is about 0.002 below that of `v0.1.0`. Raising `SCANNED_ROWS_PER_REQUEST` a
thousandfold at `1846468` shows that the reverse lookups' budget is most of that:

| | With the budget | Without |
|---|---|---|
| Precision, `bench quality --rows 10000000`, seeds 7707 and 7708 | 0.9885, 0.9880 | 0.9901, 0.9895 |
| Correct cells damaged | 1,363, 1,380 | 1,196, 1,224 |
| Third pass on 8 nodes and 16 cores at 400 writes/s, alternating | 3.29, 3.42, 3.52 s | 3.56, 3.85, 3.87 s |

The budget stays, because the extra scans' cost on 400 machines is unmeasured, and precision there is 0.992
with the budget.
