# Reading each changed cell once

## Problem

On 64 machines, the difference and the first count of the second night took 7.8 s of a pass of 28 s. The median node needed 2.3 s. The last one was the same slow machine in three of the five large rounds, and took
up to 2.7 times the median's CPU time for the same work. The goal was 4 s for the difference, the count, [the stage and the recheck](work-during-votes.md) together. **It was missed.** The difference takes a quarter less CPU time, and the count a fifth less.

| CPU milliseconds per node of 10 million rows, from four profiles | |
|---|--:|
| Comparing cells | 520 |
| The check of the difference | 550 |
| Loading the changed rows' cells into the cache | 580 |
| Encoding and sending 2.8 million tuples | 680 |
| Resolvers, in all counts: changes 320, probes 260, tuple requests 240, summaries and searches 500, selections 250 | 1,770 |

The second night's difference took 1.3 CPU-seconds, and the first night's 0.8. The merge combines its delta with the older ones, so no delta is shared with the index, and every cell that any earlier night
had changed was read again: twice to compare it, and four times for the check. A cell that had really changed was read eight times.

## Method

Two nodes share four cores and 10 million `insurer` rows, after the merge of the second night. One runs the new build and the other the old one in the same dry runs, which also shows that their messages fit together.
Then they change places. The figures are CPU milliseconds per node, as the mean of five warm passes, at a load average of 120 to 180 on 32 cores. The rewrite log of two old nodes equals that of two new ones.

| Phase | Old | New | Old, after the swap | New |
|---|--:|--:|--:|--:|
| Difference | 606 | 444 | 746 | 544 |
| Count | 1,188 | 974 | 1,713 | 1,317 |

The first pass after the warm-up, in one run: 661 and 535, and 1,188 and 915.

## Changes

The same two comparisons, by the profile's part. No format or message changed.

| Change | Part | Old | New |
|---|---|---|---|
| The storage drops the cells that are equal in both snapshots' deltas, by decoding their dictionaries in order. An overlaid column merges the requested rows with its own, instead of searching for each. The changed cells go straight into the cache | Comparing | 243, 301 | 186, 226 |
| The check reads no base cell that both sides replace, because its terms cancel. It hashes a small dictionary once, and takes the reported changes from the cache, which is what the count will use | Check | 295, 352 | 106, 134 |
| The cache finds a row's slot by its rank in a bitmap, and equal cells share their bytes | Loading | 258, 341 | 183, 240 |
| The cache stores each cell's hash, so a fingerprint is a sum | Sending the changes | 247, 362 | 212, 277 |
| | Sending the rewrites | 192, 227 | 160, 207 |
| A resolver prefetches the groups of 64 messages | Applying the changes | 247, 324 | 199, 256 |
| The entries of 64 selections are prefetched | Selections | 61, 79 | 60, 73 |

The last gains nothing here, where few selections are remote.

### On 64 machines

One second night each, on different machines, so the hosts' speed differs too. `7bcbdc2e` has these changes except for the shared cells, and changes to the inference that also reduce the selections.

| | Before | `7bcbdc2e` |
|---|--:|--:|
| Difference: seconds; the median node's CPU-seconds, with its waiting | 2.4; 1.6 | 1.4; 1.1 |
| Count | 5.4; 2.1 | 3.2; 1.9 |
| CPU milliseconds for comparing and checking | 1,070 | 550 |
| ... for sending the changes | 680 | 450 |
| ... for the selections | 250 | 130 |

## Failures and wrong guesses

- **Storing the hashes first made the encoding slower:** it took two fifths of the sender's time instead of one. The cells doubled in size, and the first version also dropped the cursor's prefetch. Sharing equal cells won that back.
- **Probing by partition moved the misses.** The searches fell from 117 to 93 ms, and the groups, which were now visited in random order, rose from 71 to 133. With a prefetch of
  those, the probes took 120 and 177 ms instead of 110 and 178. Without it, they took 255 instead of 260 on 64 machines. Removed; `39e80717` has it.
- **A summary that scans for a column's first three values before it sorts** took 190 ms instead of 186. Removed.
- **The first version had a race.** One thread could empty a full cache between another's two calls. The property test found it.
- **A longer run of that test found [an older bug](../bugs/split-group-searched-early.md).**

## Not built

| Idea | Why not |
|---|---|
| The sweep emits the changed tuples | It has only the changed cells, whose second reading now costs at most 0.4 CPU-seconds per 10 million rows. The tuples also need the unchanged cells, the sending and the resolvers. The list would have to be stored, replicated and checked |
| Send the changes while waiting for the plan's round | The slowest machine has no time there: in one pass, the last of both rounds was the same machine. In another, the two rounds' maxima add up to 2.8 s, and one machine's own time to 2.7 s |
| Search the complete groups two rounds earlier | Likewise: the five large rounds' maxima add up to 6.5 s, and the slowest machine's own time to 6.2 s |
| Add up equal tuples by their fingerprints before encoding them | An estimated 3%. Comparing the cache's offsets instead would make the messages depend on the heap, and so break replays |
| A 64-bit fingerprint per variant at its owner, which spares nearly all tuple requests | An estimated 0.7 CPU-seconds and 9 MB per night, for 190 MB more in each index, which every night rebuilds |

## What stands in the way

The profile is flat: its largest leaf has 2.5%, and the first five are loads that miss the cache. A night changes 2.8 million tuples per node. Over half of them belong to the 0.2% of moved and inserted rows, each of which enters all 49 groupings.
They take 6.6 bytes each after compression. On 64 machines, the transfers of the count's rounds end 0.9 s after the last machine has entered them.

The rows that earlier nights have inserted move to a new segment in each merge, so they are compared in all columns. In one profile that was a quarter of the second night's difference, and grows with each night until their segment is large.
