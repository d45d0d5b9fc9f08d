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

## Finding every change

The recheck starts from the changes that the comparison has found, so a missed row could leave a violation in a committed pass.
The storage now derives the difference of each column's checksum from its deltas, and the found changes must explain it. `RecheckTest`
plants a missed update, insert and delete. The test costs as much as the comparison itself.

The index also kept its snapshots' memtables reachable, for which no memory account paid. It now keeps only their merge. The part of that
merge which is on the heap is bounded per shard, but is still in no account.

## The counter's CPU time

On 16 machines (`2f53c394`), about 40% of a node's samples during the nightly pass were in the counter. The table has its CPU milliseconds
per indexed dry run, for 12 million insurer rows after 30 feeds on two local nodes. Each figure is the mean of eight passes. The two versions
ran at the same time, three times, because the shared machine's speed drifted by more than their difference.

| Step | Before | With direct messages and prefetched changes |
|---|--:|--:|
| Comparing the snapshots | 115, 104, 110 | 118, 107, 114 |
| The column checksums | 131, 121, 119 | 139, 106, 143 |
| Decoding and sampling the changed rows | 188, 169, 183 | 194, 170, 182 |
| **Sending their tuples** | 430, 389, 427 | 409, 357, 381 |
| **Sending the rewrites** | 219, 175, 217 | 172, 152, 181 |
| Applying both at the resolvers | 218, 203, 222 | 229, 208, 235 |
| Loading groups | 256, 241, 264 | 272, 243, 270 |
| Searching them | 169, 152, 164 | 178, 152, 162 |
| Routes, projections and broadcasts | 289, 240, 285 | 242, 225, 271 |
| **The recheck** | 208, 169, 205 | 192, 154, 185 |
| The whole counter | 2565, 2268, 2551 | 2477, 2190, 2473 |

| Change | Its own effect | Kept |
|---|---|---|
| A key's changes skip the sender's hash table unless a Bloom filter has seen the key recently | `ChangeSender.addChange` for the changed rows: 141 to 116 ms, in one run. The count ships 1% more bytes | Yes |
| A cursor prefetches the change log for 128 rows | The recheck's row above, and a part of the rewrites' | Yes |
| A resolver prefetches the groups of 64 messages | 184 to 199 ms for `insurer`, and 154 to 147 for `claims`, in one run each | No |
| The sample of the changed rows decodes only its own rows | 512 to 525 ms with the sending, in one run, because the columns are then read in more passes | No |
| A cache of decoded cells, and a group's fields in one record (`c2f713a0`); tuples stored with the index, and batched probes (`123829d6`); one route message for a row that keeps its key (`e22bdc16`) | Not measured separately | Yes |

We expected the first four to save an eighth of the counter's time, and they saved 3%. No step has a fifth of it, so a large
gain needs fewer tuples, not faster ones.

With 4,000 rows per worker in one process, an indexed pass ships 1,422 kB per worker on 64 workers and 1,504 on 400 for `insurer`, and 1,688
and 1,746 for `claims`. Its rounds grow from 53 to 93 and from 43 to 55. Some `insurer` lookups are broadcasts, whose cost grows with the cluster.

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

- Surviving a lost worker; [durable-index.md](durable-index.md) compares the designs.
- Not loading a group that only loses a row, or whose new row has the fingerprint of its only tuple. The first already needs no
  fetch, because the removed tuple is the indexed one. All loads together take 11% of the counter's time.
- Storing the projections with the index. Building them takes 12% of the counter's time for `claims`, and 3% for `insurer`.
- Exchanging some determinants' changes while the others are encoded. Today no byte is sent before the last tuple is encoded.
- Finding out which lookups of `insurer` are broadcasts, and routing them. They take 4% of the counter's time on two nodes.
- Merging the last feeds' overlays before the pass opens. They cost 1.5 to 3 s on the slowest node.
