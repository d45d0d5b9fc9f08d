# The CPU time of a pass on real nodes

## Goals and results

| Goal | Result |
|---|---|
| 4 CPU-seconds per 10 million rows in the nightly pass | **Missed.** The whole process takes 11 to 12 on a local node, 12% less than before. The warm pass takes 6% less |
| No compilation during the nightly pass | **Missed.** A third less on a local node, 0.7 to 0.8 s, but 3.3 s on one of 24 machines; [some is inherent](#why-a-warm-up-cannot-end-the-compilation) |
| A first pass of 10 million rows on 16 cores in 4.1 s | **Met in the median:** [4.10, 4.56 and 3.79 s](#the-first-pass-on-16-cores) on one node |
| The cost follows the changed cells | Holds: feeds with 8.3% of the rows cost 3% more than with 5%, at equal errors |

This continues [the CPU time of a dirty row](cpu-per-dirty-row.md) and [compilation during a pass](compilation-in-a-pass.md). Later entries count the
[operations per changed cell](operations-per-changed-cell.md), and shorten [the first pass](first-pass-on-many-cores.md), [the index](packed-index.md) and [its copy](../design/download-window.md).

## Method

Two nodes share four cores and 8 million `insurer` rows, with heaps of 3,600 MiB. **Each node runs another build or setting in the same dry runs,** so both
meet the same noise on a machine with a load average of 30 to 190. The figures are CPU-seconds per node, from `/proc`. With equal builds, the pass's threads use about 3.5% more
on node 0, which leads the controller. *Cold* is the first dry run after a restart and the warm-up, and *warm* the mean from the third on. Each comparison ran once, unless it has two figures.

`bench quality` had equal log digests before and after the first four changes below, on two new seeds of five workloads.

## Changes

| Change | Measured | Before | After |
|---|---|--:|--:|
| G1 refines no cards between collections. Its thread spun on the heap's lock for 2% of all CPU time | Collector, warm | 0.52, 0.51 | 0.36, 0.36 |
| | Its p99 pause, ms | 17.4 | 13.6 |
| A `MessageReader` no longer escapes, short cells are copied as two words, and a selected group's key and summary share a record. Measured together, with the nodes swapped | Pass's threads, warm | 3.73, 3.38 | 3.56, 3.38 |
| | Allocated MB | 2,140 | 1,993 |
| The warm-up guards its rules, and its retraction check has witnesses | Compiler, in the nightly pass after a real first pass and merge, with the changes above | 1.23, 1.02 | 0.73, 0.78 |
| All of the above | That whole pass | 5.81, 4.85 | 5.00, 4.33 |
| | Warm | 4.85, 4.08 | 4.38, 3.97 |
| A section is prefetched only if `mincore` finds a missing page | µs per cached MiB, in a loop of its own | 20 | 3 to 9 |

The last took 2.8% of the pass's threads on 400 machines, whose nodes read only 1.5 MB from their disks meanwhile. Its gain there is not measured.
One of 24 machines, at `b8587bde` and with injected faults, read 440 MB during its nightly pass, and spent 0.7 s in `madvise`, nearly half of it for the final verification. That pass
used 13.2 CPU-seconds, the compiler 3.3 and the collector 1.6, against 13.4, 3.2 and 1.9 on 400 machines. **So only the collector's gain shows between machines.**

These were timed only together, in [the first pass on 16 cores](#the-first-pass-on-16-cores):

- A store allocates a slab outside its lock. The first pass's own thread had waited for that lock in 3% of its elapsed time.
- The scan's counted tuples and links are stored on all cores, which was a fifth of the serial time.
- The warm-up also starts when a load buffers 512 MiB, and runs beside a load on 8 or more cores. It began 3 s into a load instead of 10 s.

## Where the time goes

Percent of the process's CPU time in the nightly pass, before these changes. The second column is two of [400 machines](time-on-400-machines.md), under their requests.

| | Local, warm | 400 machines |
|---|--:|--:|
| **CPU-seconds per 10 million rows** | **12.5** | **30** |
| Clear repairs | 19 | 8 |
| Sending the changed rows | 10 | 5 |
| Loading and searching the groups | 12 | 7 |
| Other searches | 8 | 4 |
| Compression of the rounds | 0 | 2.4 |
| The pass's other steps, each under 5% locally | 28 | 18 |
| Compiler | 7 | 11 |
| Collector | 10 | 6 |
| Network, requests and Raft | 5 | 38 |

**What stands in the way:** no function has over 3.3% of the samples by itself, and no allocation site over 3% of the bytes. The largest leaves are loads that miss the cache: 19% is
reading and verifying scattered cells and histories. The checks that make the result trustworthy take 8%. The roofline of 1.5 s assumes that a dirty row is touched once.
It is read for its difference, and encoded twice per determinant for each of its change, its rewrite and the recheck. And about 60% of the changed tuples are those of moved and inserted rows,
which enter all 50 groupings without an error.

## Why a warm-up cannot end the compilation

The JVM optimizes a method after about 5,000 calls in its whole life. If the warm-up makes W times a night's calls, the night compiles the methods whose counts
lie within a factor of (W + 1) / W below that threshold, wherever it is. In a log, 191 of 243 compilations were such first ones, and the rest followed traps. W is an estimated 1; halving that share again would take W = 2.4, and
about 15 more CPU-seconds after each start. The tenth night still compiles for 0.3 s.

## Failures and wrong guesses

The variant is on node 1, and the default beside it on node 0.

| Variant | Cold: compiler; pass | Default | Warm: pass | Default |
|---|---|---|--:|--:|
| The JVM's own inlining limits | 5.25; 4.99 | 2.32; 4.67 | 3.82 | 3.92 |
| `FreqInlineSize=60` | 1.20; 4.27 | 1.71; 4.18 | 4.23 | 3.88 |
| `InlineSmallCode=500` | 1.42; 4.58 | 2.00; 4.28 | 4.43 | 4.16 |
| Fewer loop optimizations | 1.59; 4.20 | 1.83; 4.21 | 3.97 | 3.98 |
| No type speculation | 1.94; 4.74 | 1.80; 4.80 | 3.96 | 4.06 |
| No safepoints in counted loops | 1.70; 4.98 | 2.01; 5.05 | 3.77 | 3.93 |
| Tier 4 thresholds at four to six times | 1.49; 4.43 | 1.82; 4.68 | 3.84 | 3.79 |
| The parallel collector, which itself took 1.68 s instead of 0.48 | 1.87; 3.97 | 1.76; 4.18 | 3.25 | 3.39 |
| All files mapped in huge pages | 2.05; 4.09 | 2.21; 4.33 | 3.70 | 3.82 |

- **"Scattered cells miss the TLB."** With 1 GB mapped in 2 MiB pages, nothing changed. The host's own pages may be small.
- **"G1's write barrier slows the pass."** The parallel collector's threads were as slow.
- **"Less inlining is free in flat code."** It saves 0.5 s of the first night, and costs 10% of every later one.
- **The optimizing compiler at nice 19** after the warm-up left the pass's CPU time equal in four runs. Between machines it might move the compilation into the
  waits, but an unprivileged process cannot take it back, and a deoptimized loop would then stay slow on a busy node. Not built.
- **One log per channel** instead of a buffer per worker was not built. On 400 machines those buffers take 2 to 3% of the pass's threads.

## The first pass on 16 cores

    taskset -c 0-15 fdrepair bench --nodes 1 --memory 12g --rows 10000000 --seed 77140 --skip-checks --warmup-time 1s --idle-time 1s

Seconds, in three alternating runs on an idle machine, under 4,000 requests/s. The results were not checked. The later commit has many other changes too, and DuckDB, whose first
repair took 8.2 s, was not run again.

| | `703d3f02` | `40e5979e` |
|---|---|---|
| Load | 32.8, 29.4, 30.4 | 13.3, 13.7, 13.0 |
| **First pass** | 9.70, 5.79, 6.07 | **4.10, 4.56, 3.79** |
| ... with a pre-touched heap | | 4.48, 4.26, 3.99 |
| Fourth pass | 4.17, 4.12, 4.19 | 3.36, 3.57, 3.40 |

The screen has 1.5 to 1.8 s of that first pass, the inference 1.6 to 1.9, and the count and the stage 0.3 each.

Running every parallel loop on one thread, and scheduling its tasks' CPU times on 16, gives a bound that does not depend on other load. For a warm pass over 10 million rows it is
**about 2.3 s** without the collector's pauses of 0.5 s: 0.55 s of serial steps, 0.53 for the scans, 0.37 for the index's rounds, 0.37 for the count, 0.33 for the searches and 0.16 for the stage.

After a complete warm-up, a first pass used only 9% more CPU time than the fourth. Wrong guess: that the first touch of about 3 GB of heap was the rest. It cost up to
13 CPU-seconds in the kernel of the busy machine, but pre-touching gained nothing on the idle one.

## Not done

- `verify` was only profiled, on its path for few nodes: 4 µs per row, of which the literal coder has 22% and decoding the dictionaries 15%.
- The index build spends about a fifth of its CPU time on writing its arrays twice, to scratch files and to their own file. On 400 machines it used 26 CPU-seconds per node in 134 s, and two nodes had
  their copies after 23 and 31 of 120 s, so both wait for the slowest machine. Zeroing a scratch file in writes of 256 KiB to 2 MiB, instead of 64 KiB, gained nothing reliable.
