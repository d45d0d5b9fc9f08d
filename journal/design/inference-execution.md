# The execution of the decision engine

## Problem

On 64 two-core machines with 10 million rows each, the nightly pass's inference took 39 s and 174 rounds, about 240 µs of CPU
time per dirty row against a budget of 20. All selected rows were objects at once, so 30% dirty rows or one challenged group of
millions of rows aborted the pass.

## Method

An in-process harness, which is not in the repository: 4 or 6 million insurer rows on 2 workers and 4 threads, with the history
of a load on 1% of the rows, and the nodes' collector settings. Times are process CPU per rewritten row in warm passes, divided
by async-profiler's stacks. The machine had a load average of 20 to 60 on 32 cores, so a difference under 10% is noise; most
figures are the mean of three passes in one process, with both variants running at the same time. A digest of all rewrites,
with their decisions, was compared with the previous commit on seven tables. *Wrong* counts the wrong rewrites of the
workloads with time.

## Steps

| Change | Its own effect | Rewrites |
|---|---|---|
| Batches; small aggregations within a reduction; the lookups of new values in the search's first batch; no closing empty lookup | 116 rounds became 95; no CPU time saved | Identical, also with a budget of 4 MB on 3 workers |
| Candidates derived from their parent and kept with their costs; rival costs once per row | Search 124 → 90 µs; 65 → 47 KB allocated | Identical |
| Dominance for each independent error of a row, not only the most upstream one | Search 88 → 80 µs | Scores equal to 0.0001 |
| Cost caches of primitives, histories in arrays, models built in parallel | Search 80 → 63 µs | Identical |
| No search and no lookup for one restored cell | All of inference 198 → 181 µs | 587 → 575 wrong of 63,600 |
| The previous version's groups in the first batch | Not distinguishable from noise; kept because a block then needs one batch instead of two | 575 → 583 wrong |
| A close majority is read only up to six times the minority | Allocation 5% lower at a limit of 4 rows; CPU time within the noise | Precision 0.931 → 0.938 on tables with time |
| Five iterations instead of eight, and one batch from the fourth | 133 → 100 rounds at 5% dirty rows | No score changed |
| A warm-up on a stored table, with feeds and edits | Optimizing compiler during a nightly inference on three local nodes: 3.8 → 1.4 CPU-seconds, in single runs that also differ by the restored cells and their size | |

In all, the harness went from about 240 to 145 µs per row. Of these the search is 55, the rest of the engine 40, the count 25 and
the collector 18. **The budget of 20 µs and the target of 60 rounds are missed.** The profile is flat, with no method above 3%.
Reading a row's history and cells from storage alone takes over 20 µs, and the model evaluates both values of every conflict.
A lookup takes three rounds, because a key's owner has only hashes, and the 12 batches of the first two phases are 36 rounds.
[inference-rounds.md](../measurements/inference-rounds.md) has the later work on the rounds.

## Restorations

On the nightly table, 92% of the dirty rows get the values again that a load has replaced. `Restoration` builds that repair from the
write history, for blocks too, so those rows need no search and no lookup, and `MinorityRowReader` reads them 32 at a time. The own
gains of those two changes were not recorded.

The later figures come from the shards of real nodes after the merge of `bench --nightly`, opened in one process with 2 workers and 4
threads: `insurer` with 8 million rows and 78,000 dirty ones, and `claims` with 4 million and 41,000. They are the thread CPU time of
all inference, as the median of six warm passes, with the old and the new build running at the same time on a loaded machine.

| Change | `insurer` | `claims` | Rewrites |
|---|--:|--:|---|
| `RestorationCost`: counts and similarity decide from 6:1, not from 10,000:1 | 5.07 → 4.77 s | 3.04 → 2.88 s | Identical; summed squared error of the confidences 312.3 → 311.8 and 251.2 → 251.1 |
| With it: groups and primary keys read in chunks, uniform cells from the counts, interpolation in a delta, a cost cache per thread | 4.70 → 4.18 s | | Identical |
| A key that was reloaded without its dependents is a block; the error counters are computed in parallel | 4.62 → 4.42 s | 2.75 → 2.72 s | 208 → 207 wrong of 129,023; `claims` identical |
| 32 voters of a majority instead of 256 (measured with 16, at which one sample in ten million would be empty) | 4.42 → 4.40 s | 2.72 → 2.38 s | Identical |
| Histories decoded without protobuf's objects; a bit set rules out defaults | 4.18 → 4.01 s; 2.57 → 2.32 GB allocated | | Identical |

Precision and recall on `billing` and `purchasing`, two seeds each, are the same to the cell after the first four changes. Reading the
cells that `MinorityCells` tests 16 at a time gained nothing (0.12 s before, 0.14 s after); the last row's figure includes it, and it was removed.
With all changes and two further seeds each, one rewrite in 36,240 got worse.

Together with the changes to the rounds and the cost terms of the same period, `insurer` went from 4.76 to 3.89 s and `claims` from 2.73 to
2.28 s. That is 50 µs per dirty row, so **the budget of 20 µs is still missed.** The value terms were expected to be a third of the
time, but omitting them gained 6%. The remaining samples are mostly at the first access to a cell, a history or a summary. Of 4.0 s, the first
evaluation of the minority rows takes 1.5, the count and the lookups over 0.8, the resumed searches and those of the votes 0.45, and the error statistics 0.3.

Not built, with their shares of that profile:

- Restoration without `Dispute`, `Conflict` and `Candidate` objects (about 0.5 s). It would be a second implementation of the blocks, the
  confidence and the decision record.
- One read of the minority rows for both the error statistics and the repairs (0.25 s). A large table samples the first read anyway.
- Each column's traits and source formats computed on one worker instead of all (about 0.2 s).

In one run each, a young generation of 128 instead of 16 MB per core shortened the pauses during inference from 218 to 88 ms in all, and the JVM's
default inlining limits saved no CPU time.

## Large majorities

On a second night with 160 million rows, one iteration read a majority of millions of rows and took 19 s. The probable cause was
that a row which the pass had just moved into that group counted as accepted there, so the majority might have been its lossy
copy. Such a row no longer counts. Independently, a lossy or stale majority needs *all* its rows to agree, so one sampled row
refutes it. The sample is therefore only a filter, and no cost term sees scaled counts. Finding 16 rows of a group of n tests
16/n of the table, and reading the group costs about 10 tests per row, which gives the square-root threshold.

## Memory

Causes as objects cost about 700 bytes per rewrite. Always encoding them would make each of the four readers of the rewrites
decode them, so they are objects while they fit and encoded beyond that. Three nodes with 1 GiB each reverted one edit in a
group of 30 million rows in 4.6 s. About 200 bytes per rewrite still cannot spill: with 128 MiB per node, 500,000 rewrites per
node abort cleanly.

**30% dirty rows are not yet shown to finish on nodes.** In one process, 2 million rows finish within the budget of a 720 MiB
heap. Three nodes with that many rows and 768 MiB each aborted twice. First the arrays that can spill had filled the budget, so
they now leave a quarter of it. Then the live heap reached 80%, because it exceeds the reservations: by 90 MB at 400,000 rows and
by 170 MB at 1 million. About 25 MB of the 90 were decoded causes, whose estimate has since been corrected. The rest is not
diagnosed, and the run was not repeated.

## What failed

- **Looking up a greedy repair's groups before any cost** gained 2 µs and cost rounds.
- **Skipping the search for typos** on a first pass gained 2%, and was removed. Without history, most rows with one conflict
  already evaluate only two or three candidates.
- **Three or four batches before the first vote,** leaving longer chains to it, saved 9 rounds, but raised the wrong rewrites by
  8% on one table and by 28% on long chains. Four or five batches in both phases changed them by -1 to +4%, so six stay.
- **Not reading a majority for a value that may be novel,** until the lookup has shown that, lowered the recall on tables with
  time from 0.835 to 0.817.
- **Reading majorities only up to four rows** lowered the precision on Flights from 0.875 to 0.818, so noisy columns keep the
  limit of 100. At three times the minority, an implied rule changed the repair in 5 of 41 random tables.
- **Recreating a waiting row after each batch,** to spare the collector, was estimated at 30 µs per batch for its reads, more than
  it saves, and was not built.
- **One evaluation per distinct tuple** was not built. The rows of a group are scattered over the nodes and differ in their other
  columns, on which the costs depend. Sampling the voters bounds the same work.

## Wrong guesses

- Rows with one conflict were expected to dominate the search. The 2% of the rows with four or more searches took 31% of it.
- Reading a close majority was expected to help always. Reading fewer raised the precision.
- The compiler was overlooked at first. It was a quarter of a node's CPU time in the nightly pass, because the warm-up and the
  first pass never take a branch that concerns write history.
- On the first 4 million rows of a table of 4 billion, where keys are nearly unique, a first pass is no cheaper than before: 670
  to 860 µs per row against 610. A block of wrong cells has no group to be recovered from there, so its search runs to its limits.
