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
| Shares | Whole shards and equal key ranges; a screen if a worker is very slow | Balanced row ranges would have to be pinned by file name between the build and the pass |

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

## Untried remedies

- **Balanced shares in the index.** The same few machines were two to three times slower than the median in every pass on one set of
  64, and the inference waits for them: 28 s of wall time for 12 s of mean busy time. The build's own scan time would be a better
  speed than the 150 ms probe, which did not single out the slowest of 16 machines.
- Rebuilding only a lost worker's part. Any restart now discards the whole index.
- Building while passes run. A 1 s schedule leaves no pause, so a table with one has no index.
- Not loading a group that only loses a row, or whose new row has the fingerprint of its only tuple.
- Merging the last feeds' overlays before the pass opens. They cost 1.5 to 3 s on the slowest node.
