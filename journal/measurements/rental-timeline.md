# A held-out timeline, written without the engine

The engine was tuned on `billing`, and `purchasing` had been run often enough to be known. Final figures
needed a table with independent keys, large and small entities, copied keys, a feed's own format and an
implied rule. `rental` was written before its author had read the engine or its documentation, and was frozen in
the commit that added it. Until the final figures, it ran only with its report discarded, to detect crashes and aborts.

- **Changes are drawn for each entity, and mistakes for each row.** Drawing changes by row would put most of them on the
  few entities of 300 rows, so that a handful of decisions would make the score.
- **The broker has 1.5% of the initial rows.** Each of its rows has four reformatted cells. By estimate, 8% would have
  made those most of the wrong cells.
- **Recall** is the share of the cells that are wrong without passes and right with them, at the end. Counting the wrong
  cells before each pass would give each engine its own denominator, and reward one that undoes its own wrong rewrites.

To score an earlier engine, copy the packages `dev.fdrepair.workload.timeline` and `dev.fdrepair.bench.timeline`
into its checkout. They compile unchanged in `bac4071`.

## The result

It was first scored at `6ea8000`. Over the seeds 9101 to 9103 the
engine makes 1,025 wrong rewrites against 1,068 with `bac4071`: 4% fewer, where the goal was a third, and two of the three
seeds are worse. Recall is 0.829 against 0.834. Rewrites above a confidence of 0.99 are right 99.3% of the time, and were 99.1%.

Wrong guess: the timelines that were written for tuning invariant 7 had shown 42 to 53% fewer wrong rewrites, and we expected
that to carry over. Nobody has looked at the wrong rewrites on `rental`, so the cause is unknown and the table is still held out.

The second score is of `0db7145e`, after changes that were developed on another generator. On the new seeds 9301 to 9305 it makes 312, 185,
319, 234 and 309 wrong rewrites, against 374, 236, 492, 295 and 473 with `bac4071`: 27% fewer, and fewer on every seed. Recall is 0.824
against 0.822, but up to 0.008 lower on three seeds.
