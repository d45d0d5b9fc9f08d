# Verifying what was read

## The problem

A section was verified once, before its first use. A bit that flipped later reached the other replicas in three ways:

- A compaction probed a damaged key index, missed two rows, and so turned a delete and an update into lost writes on all
  three replicas. It verified the files that it copied from, but not those that it only probed.
- A pass read a damaged dictionary entry, found a conflict and committed the damaged value.
- By reading: a sender verified a file and then copied it for seconds. Each replica evaluates a conditional write on its
  own files, and a reference table reaches a pass through an ordinary scan.

A list of the inputs of each computation had already been extended twice, and was still incomplete. So the reads
themselves had to be the list.

## Options

| Option | Judgement |
|---|---|
| Verify every file of the snapshot after each pass | 1.8 GB per node, also for a pass that runs every second |
| Verify each section that was opened | A scheduled pass probes every segment in every rule column, so nearly the same |
| Block checksums in the file, verified at each read | A new format, and about 100 ns for each of a pass's millions of single-cell reads |
| The kernel's accessed bits | Not built: 64 KiB of fault-around, and a page fault per block and pass |
| **Record the blocks that were read, and verify them before the result is released** | Chosen |

The first verification of a section computes the block checksums from the same copy, so no format changed and old files
are covered. A block is recorded *after* its read. A concurrent verification that removes the record then runs after the
read too, and needs no lock.

There are two kinds of record. A `ReadScope` belongs to one thread, so that a point read never waits for the verification
of a pass's gigabyte. A job has many threads and builds caches that later jobs use, so all reads outside a scope go to one
set per section. A damaged block stays in that set, and fails every later job until the replica has a new store.

## Cost

One node with two cores and 3 million insurer rows (655 MB), on a shared machine with a load of 30 to 75. Old and new ran
alternately or side by side.

| Step | Measure | Before any verification | With the step |
|---|---|---|---|
| A record inside each loop | CPU of a full pass, 5 runs | 8.2 to 10.1 s | 10.2 to 11.6 s |
| Records in a second loop, which stops when the section counts as read | The same, 4 warm runs | 8.5 to 9.7 s | 8.9 to 9.8 s |
| One scope per merge | Merging 30 loads, median per upsert | 23.5 µs | 39.6 µs |
| One scope for consecutive merges | The same | 24.9 µs | 23.7 µs |
| A section counts as read at 1/8 of its blocks | Verified per scheduled pass, at 200 writes/s | | 300 MB |
| At 1/2 (chosen) | The same | | 89 MB, 19 ms |
| Never | The same | | 82 MB |

In the profile of a full pass, verification is 0.9% and the records are 0.5%. A later profile of a nightly pass gave them
1.2% and 5.2%. Of the latter, 1.8 points were the binary search among a delta's rows, which now records only the two
probes beside its result; that gain was not measured.

Wrong guesses:

- That testing one bit per load is free. The call on its slow path probably kept the compiler from hoisting the segment's bounds checks.
- That verifying is so much cheaper than recording that a section should count as read early. A scheduled pass reads an
  eighth of many sections.
- That the scope's hash lookup made merges slow. It was the verification: 3,300 scattered rows touch most blocks of a 2 million-row table.

Requests pay the most, because they share no block:

| | Before | After |
|---|---|---|
| Point read of 2 columns, median | 3.9 µs | 16 µs |
| Point read of 65 columns | 31 µs | 177 µs |
| A node's CPU for an export, 3 runs, with sections counting as read at 1/8 | 17.7 to 22.0 s | 21.7 to 27.8 s |

Leaving client reads unverified would have kept those, but a client that reads a value and writes it back spreads the
damage too. Blocks of 256 bytes should cut the point read's cost to a third, for 1.6% of the data in heap; that was not tried.

## A damaged value that fails another worker

A worker verifies its reads when it ends, and has sent values to the others long before. The coordinator took the first
failure that it received. A flipped digit in a `prefer latest` column thus aborted the pass with a complaint about a value
that the table never had, in two of three placements. In the third the pass took more than two attempts, because the next
one was assigned to the stopped replica.

Verifying before every round would put its cost on the critical path more than a hundred times. Instead, a failure that
would be final makes the coordinator stop all workers and wait for their statuses, and any corruption among those takes
precedence. That node then counts as down until its next heartbeat.

## Scratch files

Only the retained index's scratch files had a checksum. A review found that a pass also spills its new values and its encoded
patch, so damage there would have been committed to all replicas.

| Option | Judgement |
|---|---|
| A checksum when the writes end, as for the index | Hash tables and arenas are written until the job ends |
| A checksum for each stored string | Misses row numbers and counts |
| **A sum of word hashes that each write updates** | Chosen. It also replaces the index's checksum |

For 512 MiB, in five alternating runs of one thread, bulk writes take 82 to 131 ms of CPU instead of 25 to 36 ms. The verification
takes 37 to 53 ms, and CRC-32C took 38 to 55 ms. Arrays on the heap have no checksum. The effect on a whole pass that spills was not measured.

## Tests

`LiveCorruptionTest` passed 200 positions twice, with different seeds. With the verification removed, 8 of 20 clusters of
five positions fail. `ReadVerificationTest` damages each block under each accessor, and also bounds the share of blocks
that are verified.

`LiveCorruptionProcessTest` passed 200 positions on real nodes, in four clusters: 131 in segments, 46 in Raft logs and 23 in
other files. Only 9 flips, all in segments, were detected before the node was emptied a few seconds later. The rest were
not read in that time, as on a follower or in an obsolete file.

`LogArchiveTest` now unmaps the file before each flipped byte, because a mapped file's frame is not read again.
`AgeingTest` required that deleting 40 passes frees a patch. With exactly 40, all unarchived patches are still overlays
unless a compaction was late, so it also failed before this change, for seeds 2 and 3. It now runs 44, with the same bounds.
