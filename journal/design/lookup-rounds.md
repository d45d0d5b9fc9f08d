# Lookups in rounds, beside the simple searches

## Problem

The inference took 16 of the nightly pass's 28 s on 64 machines. Its lookups were chains of direct calls, and each hop waits for nearly every node. The goal was 7 s, and **it is not met**.

The trace contradicted the first guess, that those hops make the tail. In `unambiguous`, the slowest node waited 0.2 s for lookups and computed for 4.7 s; the others' lookups were waiting for that node. So
[placement](placement-by-availability.md#slow-cores) is the larger lever. The calls did cost CPU time: 2,900 per node, each of three or four packets at 0.24 ms in the tunnel. A hop to all nodes took about 110 ms,
and a small round 20 to 40 ms.

## Changes

**Lookups take rounds from 33 workers,** instead of 257, until 32 keys per worker are left. These are single runs on different sets of 64 machines, and the later ones have other changes too, so the table does not give this
change's own gain.

| Step | Before, night 2, s | At `7aff034e`, night 1, s | Its rounds | With all changes below: night 1; 2 |
|---|--:|--:|--:|--:|
| Statistics | 0.7 | 1.0 | 4 | 1.0; 0.7 |
| [Retraction check](witness-probe.md) | 2.9 | 1.8 | 7 | 2.0; 1.9 |
| `unambiguous` | 4.8 | 4.7 | 22 | 3.8; 3.1 |
| `count0` | 1.8 | 1.5 | 4 | 1.5; 1.2 |
| `support0` | 0.5 | 0.3 | 3 | 0.4; 0.4 |
| `search0` | 3.8 | 2.3 | 21 | 2.8; 2.1 |
| Later steps | 1.4 | 1.7 | 52 | 1.8; 1.2 |
| **Inference** | 16 | 13.3 | 113 | 13.4; 10.6 |

The median node's direct calls in `unambiguous` and `search0` fell from 2,896 to 28.

**The rows with long chains start first.** At `7aff034e`, `unambiguous` was one round of 3.5 s, in which all searches ran, and then 21 rounds of 1.2 s with almost no work. Only 3% of the rows need a lookup at all,
and the number of a row's minority cells predicts which:

| 39,800 minority rows of 4 million `insurer` rows | Share of the searches' time | Rows by the batches that they need: 1, 2, 3, ... |
|---|--:|---|
| All | 100% | 876, 206, 39, 13, 38, 12, 7, 2, 2 |
| With at most two minority cells and a history | 52% | 360, 25, 5 |

So the rows with at most two minority cells, with a history or not, run while the worker waits in the first four batches of the others, and join the fifth. With four workers and 3 million rows, the rounds after the last task fell from 21 to 11, and the pass has
74 rounds instead of 72. The digests were equal. It applies from 8,192 minority rows per worker, if lookups take rounds.
On 64 machines, the rounds after the last task then took 0.7 and 0.4 s instead of 1.2 s. The slowest node waits only in the 0.7 s of the first four batches, so that bounds the gain, which has **not been measured on its own** there.

**Three rules of the clear repairs test counts before values,** which saves 2% of the inference's CPU time.

## Not built

| Option | Why |
|---|---|
| Each search goes on as soon as its answer is there | The calls would depend on timing, which a [replay](logical-workers.md) forbids, and there would be more packets |
| Prefetching a row's chain | It [had failed](fewer-barriers.md#what-failed): the deep searches follow real chains |
| Answering a lookup's messages as they arrive, within a round | An estimated 15 to 25% of the lookups' rounds |
| Preparing the routes in `count0` | An estimated 0.3 s |
| Overruled edits in the support's first round | One of a late iteration's ten rounds, and both versions must stay until `finalize` |
| Stealing the tasks of rows that the thief has a replica of | Its page cache does not have that replica |

## What stands in the way

- **The slowest machine.** In the last night above, the sum of the rounds' medians is 2.7 s, without the work during waits, and that of their maxima 8.7 s. The three busiest nodes were busy for 9.7 to 10.6 s in the pass, and
  four that had adopted a third worker for 9.1 to 9.5 s, against a median of about 6 s. So a better placement of whole workers has little left to gain.
- **A flat profile.** The clear repairs take 40% of the CPU time, in four equal parts: reading, evaluation, search and outcome. The searches with lookups take 12%, `count0` 10%, the statistics 8% and the collector 8%.
- **The late iterations** are 30 to 55 rounds of 12 to 60 ms for a few rows. Each follows a rewrite of the one before.
