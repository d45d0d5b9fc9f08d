# The retained index

## Problem

A night changes about 1% of the rows' rule cells, but the pass screened all rows. On 16 machines the screen and the count took
17.3 s of a nightly pass of 59.8 s (`9df086e`). The broadcast plan cannot help, because every worker probes every changed key.
Real feeds also set `updated_at` on every row that they send, which made 5% of the rows look changed.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is kept | The immutable `KeyIndex` of a background screen | A mutable directory at the key owners needs a rollback for every abort and undo. A full pass's own index is stale by that pass's 1% of rewrites, and holds its 1% of candidates |
| Finding the changes | Comparing the values of overlaid cells | Log positions: a patch takes effect at its marker's position, which can precede the indexed snapshot, and deleted rows have no history |
| Rows in other segments | Pairing by primary key hash | A delete plus an insert costs 70 tuples per insurer row, and compactions join small segments all the time |
| `prefer` times | Screening those determinants in each pass | A maximum cannot be subtracted. Reloading the affected groups was not built |
| Storage | Mapped files with a checksum | The heap; see below |
| A pass during a build | The build is cancelled, and the old index serves | Pausing keeps the build's records on the heap |
| Shares | Those of the build, [by speed](work-balancing.md#shares-in-the-retained-index) | Whole shards and equal key ranges, at first: the slowest machine set the time |

## Gain

Seconds from the end of `open` to the start of the inference, in single runs. The indexed passes had the harsher feeds.

| Machines | Screen and count | With the index | Its build, in the background |
|--:|--:|--:|--:|
| 16 | 17.3 (`9df086e`) | 7.3 (`1822790`) | 23 |
| 64 | 19.7 to 24.3 for the screen of a repaired table (`372257a`, equal shares) | 8.4 (`372257a`) | 26 |

A worker is busy for 3.5 of those 8.4 s. It reads each changed row's old and new tuple once per determinant (1.9 CPU-seconds),
compares the snapshots (0.6) and loads the groups. The rest is waiting for the slowest machine, and 6 bytes per table row on the network.
Verifying the index's checksum takes 0.16 s.

## Wrong guesses

- The heap is committed anyway, so keeping the index there seemed free. It held 900 MB, of which 250 were the links of counted
  sources, and a `--full` pass beside it aborted at the memory budget.
- The delay after a failed build was first the pause that a table needed before the next one. Under node faults a table then went
  four minutes without an index. The delay now counts from the failure.
- We expected a second night to be faster, on compiled code. It took 73 s instead of 50, because a conflict made the engine read a
  majority of millions of rows; see [inference-execution.md](inference-execution.md). One night per benchmark hides such faults.

## Keeping it usable

**Compactions.** One night per benchmark rewrites no segment. By estimate, 25 writes/s per shard and a nightly merge make each
segment due every three to four days, so 400 nodes would rewrite more than one per minute. Its rows are then paired by key, which makes their
worker a straggler, or, if a follower read them, look deleted there and inserted at the leader, which forces a full pass. No run of several days has confirmed this rate.

| Option | Judgement |
|---|---|
| **Rewrite early in the compaction of a large patch, and late otherwise** | Chosen: it needs no coordination, and the index is stale then anyway. A table without large passes gains nothing |
| The follower finds its rows by key in the new segments | Seconds on the critical path, for some worker in every pass |
| The index job opens a window for rewrites on all nodes | Also serves clean tables, but needs a protocol with the followers' downloads |
| Windows by the clock | One that meets the merge does so every night |

**Schedules.** Each pass of a 1 s schedule cancelled the build. The schedule now pauses for it, for 1% of the time. Building
beside the passes would avoid that wait, but a scheduled pass that turns out to be large would exceed the memory budget, and a schedule
of full passes needs the pause anyway.

**Leaders.** A changed leader used to cause a rebuild. The check now reads the same replicas as a pass.

## Untried remedies

- Surviving a lost worker; [work-balancing.md](work-balancing.md#the-index-and-a-lost-machine) has the estimates.
- Not loading a group that only loses a row, or whose new row has the fingerprint of its only tuple.
- Merging the last feeds' overlays before the pass opens. They cost 1.5 to 3 s on the slowest node.
