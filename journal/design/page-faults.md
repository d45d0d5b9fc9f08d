# Files that exceed the memory

## The problem

`bench/dense_nodes.py` gives three nodes one core, 4 GiB including the page cache, and 33 million rows. Each has 5.7 GB of files
after the load, beside 0.85 GB of cache. Under 333 reads/s and 167 writes/s the nodes read 880 MB/s from the disk, the controller
went through 18 terms, and the first pass had not written its markers after 120 s.

A page fault in a mapped file reads the device's read-ahead window, here 8 MiB. A row has about 200 scattered pages.

## Options

A C program read random pages of a 1.5 GB file, 64 at a time, on a virtual disk that scans at 450 MB/s. Single runs.

| Access | Elapsed per page | CPU per page |
|---|--:|--:|
| Default fault | 4,900 µs | 1,000 µs |
| `MADV_RANDOM` | 159 µs | 45 µs |
| `MADV_WILLNEED` for all 64, and then the faults | 11 µs | 8 µs |
| The same, for cached pages | 1 µs | 1 µs |

| Option | Judgement |
|---|---|
| Tell operators to lower `read_ahead_kb` | No fix, and 128 KiB is still 32 pages for one |
| Keep the default, and prefetch exactly before point reads | Every path that is forgotten costs 8 MiB: key indexes, delta searches, memtable merges |
| A second mapping for point reads | Each open column would exist twice |
| **`MADV_RANDOM`, and prefetch a section once a reader has made enough accesses** | Chosen. A forgotten path costs one page per fault until the threshold |

The verification already records every access, so the count lives in `ReadBlocks`. A point read prefetches each of its three dependent
steps for all columns at once. Both happen only for 10 s after a major fault of the process, so a node whose files are cached makes no call.
Counts restart twice per second, because a pass comes back to a section after it has been evicted.

With this the same run read 94 MB/s, but still lost its leaders: [point-reads.md](point-reads.md).

## One fault slowed a whole pass

On 64 machines, whose files nearly fit their page cache, about half of the nodes spent a core in the kernel for 3 to 6 s of the unambiguous repairs, and 2 s of the stage.
They were many of each round's slowest, although their other phases had the median speed. No kernel profile exists from there. But those are the phases that read
single cells, and any major fault made every such read cost four calls of `madvise` for the next 10 s, even if all its pages were cached.

A reader outside a request now has 50 calls for each page that the process has read from the disk in the previous 100 ms, which is about where a call pays.
The count includes prefetched pages, because a prefetch that works prevents the faults that would justify it. Requests always prefetch.

One node with two workers, 4 million cached rows, and the fault epoch forced on. Both builds ran at the same time, once:

| Four dry runs of a night | CPU, s | Elapsed, s | In `madvise` in the last, s |
|---|---|---|--:|
| Before | 7.6, 7.4, 7.0, 6.8 | 4.3, 3.8, 3.8, 4.0 | 2.27 |
| After | 5.2, 4.3, 4.0, 4.3 | 3.4, 2.5, 2.2, 2.7 | 0.04 |

A pass on files that exceed the memory was not measured with this budget.
