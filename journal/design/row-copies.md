# Row copies

The setting is that of [dense-nodes.md](dense-nodes.md), and [dense-night.md](../measurements/dense-night.md) has the whole night. Figures are from single runs on one core of a machine with a load
of 30 to 90, so the counts are more reliable than the times.

## Problem

[point-reads.md](point-reads.md) had found a cold row on over a hundred pages, and a later run had concluded that most of them stay cached. That holds
only for an idle node. In a profile of the nightly pass, request threads had 330 of 630 CPU seconds, two thirds of it in the kernel. Their pages also filled the
active list (2.4 of 3.1 GB), so the pass lost its own. It had read 125 GB, or 16 times the table, when it was stopped after 826 s.

What a page costs on this virtual machine, from a C program in a cgroup that evicts, and from the node's profiles:

| Access | CPU per 4 KiB |
|---|--:|
| A page fault that waits for the disk | About 45 µs |
| One of a batch of `MADV_WILLNEED`, with its later fault and eviction | 12 to 20 µs |
| A whole section, by `MADV_WILLNEED` of 128 KiB to 4 MiB | 3.5 to 4 µs |
| Huge pages, by `MADV_HUGEPAGE` | 2.4 µs, and 3.3 µs beside scattered reads |
| `O_DIRECT` into a reused buffer | 0.07 to 0.4 µs |

The core is saturated long before the disk. So the number of random pages counts first, and then the number of sweeps.

## Options

| Option | Judgement |
|---|---|
| Groups of 64 rows with all their columns, as the only format | No extra disk. But a pass visits one determinant of all segments at a time, so each visit would read the whole table, and cached scans would be strided |
| A row-major section in each segment | Three copies, of which the followers' are never read |
| A larger row cache | Under Zipf keys the hit rate grows with the logarithm of its size |
| A buffer pool with `O_DIRECT` | Ten times cheaper per byte, but every reader assumes a mapping. Not built |
| **A local copy on the leader, while memory is short and the disk is not** | Chosen. No replicated format changes, so nothing migrates, and a wide cluster has none |

A record has the codes of small dictionaries, and the compressed entries of those above 48 KiB. Inlining a column with 100,000 values in 172,000 rows costs no
space, because its codes took 17 bits. The copy takes 196 bytes per row, beside 186 for the segment. With twice the heap the segments are larger, more of their dictionaries are inlined, and it takes 229.

## Steps

| Build | Idle: requests' share of the core; disk reads | Nightly pass | Its disk reads | Its major faults |
|---|---|--:|--:|--:|
| `80c78e6f` | 46%; 33 MB/s | Over 826 s | 125 GB | |
| Reads by key use the copy | 29%; 4.6 MB/s | 499 s | 41 GB in the first 275 s | 1,050,000 in those |
| The pass's scattered rows too, through a cache of records; one sweep | 25%; 0.7 MB/s | 215 s | 18 GB | 417,000 |
| The pass's single cells too; the copies' headers are never evicted | | 207 s, of which about 30 repeated a sweep | 16 GB | 188,000 |

The third line also has one collector thread instead of two, and the fourth no concurrent refinement.

**The pass.** It visits the 1% of changed rows for each determinant, each round and each phase. Their pages would take 1.2 GB, and their records take 65 MB. So
the records go to a ring in native memory, without locks: each carries its checksum, and a torn read is a miss. A reader takes uncached rows from the copy only if
they are over 256 rows apart, because a section of a column is cheaper for closer ones. A merge's dense reads use only records that are cached.

**Verification.** The first version recomputed the segment's row hash, which also covered the encoder. That needs all 65 cells, which is too slow for a pass's
single cell. Now a record has a CRC-32C that includes its segment and row, and the dictionaries are verified once and copied to memory.

**Key filters.** A read verified one block of each of about 50 filters that had rejected its key. A key has one live row, so those are now verified only if no row is found.

## Wrong guesses

- That the small dictionaries would stay in the page cache. During a pass they took half of the time of reading a record.
- That huge pages would make the sweeps cheap. They saved a third in C, and a tenth beside scattered reads, which leave no free 2 MiB range.
- That serving only the requests would be enough. The pass then still spent 72% of its time in the kernel, in single faults just below the threshold for prefetching a section.

## Costs

- 196 to 229 bytes per row on one replica, which the goal of 1,200 does not have. A node with a small disk gets no copies, and the old times.
- 1.3 to 3 µs per row to write, at background priority. Directly after a load it competes with the first pass, and took 15 minutes there. Copying by whole words came later, and its own gain was not measured.
- A new leader has no copies for its first minutes.
- The warm-up has no copy, so the first night after a start compiles for 9 to 12 s.
