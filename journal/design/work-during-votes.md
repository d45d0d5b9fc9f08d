# Preparing the stage and the recheck during the votes

## Problem

On 64 machines the stage and the recheck took 3.1 s, and the median node needed 1.2 s. Their work is flat: per 5 million rows, 290 CPU-milliseconds for the patch, 240 for the recheck, 150 for verifying the blocks that were read, and 60 for the decisions.
Tuning each promised a quarter at best. But the trace showed that the machines that were last here had been idle shortly before:

| Pass | The slowest machine's stage and recheck, s | Its waiting from the first vote's count on, s |
|---|--:|--:|
| First night | 3.0 | 3.0 |
| Second night | 2.8 | 4.5 |
| First night, on other machines | 2.8 | 2.6 |

Nearly all rewrites precede the votes: the first vote's count ships 11 MB per node, and the second's 0.5.

## Decision

A worker that waits in a round does [four steps](../../docs/developers/count.md#work-during-the-votes) in advance, a few milliseconds at a time. The inference's own idle work goes first.

| Option | Judgement |
|---|---|
| **Encode each change's patch row, and add the confidence at the end** | A change never changes, so nothing has to be invalidated. The patch is the same, byte for byte |
| Encode and replicate whole segments early | One later change to any of a segment's rows would discard it |
| **Keep each row's term of the recheck, and test at the end that the row has no later change** | It still lists all rewritten rows from the start of the log |
| Correct one sum by the changes since its version | Less memory, but it would share the sender's way of finding those changes, and so its bugs |
| A thread of the lowest priority | It would also use the waits for direct lookups, but would read the change log while the pass appends to it |
| Defer the check of the difference too | An estimated 0.3 s. But a wrong difference could then fail in another way first, and would not release the index. Not built |

## Result

CPU milliseconds per node of 5 million rows, by [this method](changed-cells-once.md#method):

| Phase | Old | New | Old, after the swap | New |
|---|--:|--:|--:|--:|
| Stage | 166 | 163 | 185 | 189 |
| Recheck, with the patch | 644 | 193 | 713 | 372 |
| Inference | 3,714 | 4,082 | 4,504 | 4,440 |

**The work has moved, and is not cheaper.** One profile has 250 ms of it in the inference's waits: 126 for the patch, 98 for the recheck and 23 for the blocks. Two equal nodes wait little, and the verification comes last, so most of it stayed at the end.

On 64 machines, in one second night of each build, the recheck took 0.8 s instead of 1.4 s, and 0.4 CPU-seconds instead of 0.8. The stage took 0.7 s in both. The first vote's count, in whose waits
0.6 CPU-seconds were added, took 1.5 s instead of 1.2. The first count, which this change does not touch, took 4.6 s instead of 3.2, so single runs differ by more than these gains.

It costs an estimated 150 bytes of heap per rewrite and 12 per rewritten row and determinant, and stops when memory is short. A round can end up to one step before a worker notices.

## What stands in the way

- The patch is 17 MB per node, and goes to two followers: 21 MB after compression. Its ids and values are what zstd cannot shrink. The transfer and the requests took 30% of the cores during the recheck.
- The index file is verified after its last read, and the counted groups after their last change: 45 and 50 ms per 5 million rows.
- The guards and the decisions' totals take three rounds before the patch can be finished.
