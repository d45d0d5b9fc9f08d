# Compilation during a pass

## Goals and results

| Goal | Result |
|---|---|
| No compilation during the nightly pass | About half as many compilations, by a larger warm-up |
| A first pass of 10 million rows on 16 cores, directly after its load, in 4.1 s: half of DuckDB's time | **Missed.** At `06a38f3c`, three runs took 7.0, 8.2 and 8.5 s on one node, and 10.1, 10.7 and 14.6 s on three |

## The warm-up

The warm-up's six feeds had 14,000 dirty rows in all, and a night has 100,000 per node. A method that runs once per search therefore first became
hot in the real pass. The feeds now have 38,000 dirty rows, moved rows and a changed column outside the rules, and each is repaired three times.

One process warmed up, and then ran a first and three nightly passes over 4 million `insurer` rows with two workers. These are single runs on an overloaded
machine. The first two ran at the same time, and so did the last two, at a later commit. The compilations include those of the feeds' load.

| Warm-up | Its CPU, s | First nightly pass: CPU, s | Compiler, s | Optimizing compilations | Deoptimizations |
|---|--:|--:|--:|--:|--:|
| `4a96ba1f` | 62 | 12.0 | 3.2 | 377 | 61 |
| Larger feeds, the last two repaired seven times | 106 | 9.2 | 2.4 | 364 | 101 |
| **`3a2c134a`: each repaired three times, and early passes** | 98 | 6.2 | 1.1 | 201 | 69 |
| The same with lower thresholds | 102 | 6.4 | 1.4 | 286 | 83 |

The third nightly pass of `3a2c134a` took 4.4 s, so 1.8 s of the first are still due to cold code. In the second run, the deoptimizations were in about 90 methods, mostly once
each: probably rare branches that only a larger table takes. **The cost is 36 more CPU-seconds after each start of a node,** in the background.

The warm-up now also polls four times as often, loads its shards in parallel, and begins with passes on a fifth of its table, so that the compiler
starts during a short load. The gain of that for a first pass is not measured.

## A warm-up with the real classes

After that warm-up, the first nightly pass still cost nearly twice the CPU time of the fifth. Its deoptimization log named three causes, each in a method that is inlined almost everywhere:

| Trap | Difference from a real pass | Remedy |
|---|---|---|
| The session check of a `ByteBuffer` | The index was in direct buffers, and a real one is in a mapped file | The warm-up builds it in scratch files, saves it and maps it |
| The class of the exchange, in `getOwner` | There are four classes | `KeyOwners` copies the ranges into one final class |
| The last elements of a `SpillableLongList` | Only lists of over 64 KiB had that branch | Lists of 512 elements have it |

One node with two workers and 4 million rows restarted, warmed up, merged 30 feeds and made dry runs. Two such nodes always shared four cores of a busy machine.
The three remedies were measured only together, and the two builds in separate runs.

| First dry run | Before | After |
|---|---|---|
| CPU, s, without a profiler | 6.7 | 5.0, 4.6, 4.8 |
| ... of the fifth dry run | 3.6 | 4.3, 3.9, 3.5 |
| Optimizing compiler, s, in one profile | 2.3 | 0.9 |
| Optimizing compilations; deoptimizations | 176; 157 | 87; 70 |

The last two "after" figures of each row have later changes too. These did not help, each once beside the default:

| Variant | First dry run, CPU s | Default |
|---|--:|--:|
| Three feeds of an eighth of the rows on two workers. Fewer traps, but less is compiled | 7.1 | 5.7 |
| Two workers | 5.8 | 5.0 |
| Forced inlining of `ByteSlice` and `MessageReader`, which are a fifth of the allocated bytes | 6.9 | 6.7 |
| Tier 4 thresholds at 30% | 7.4 | 7.4 |
| The JVM's own inlining limits | 6.9 | 4.6 |
| A young generation of 96 MB | 4.6 | 4.8 |

Wrong guess: the optimizing compiler starves a cold pass, whose threads have nice 10. A full pass over 1.5 million rows directly after a start, on four cores, took 6.2 and 6.1 s.
With the compiler at nice 10 it took 5.9 and 7.0 s, and at nice 19, 8.5 and 9.4 s, because the profiled code is the slow part. Without that compiler it took 4.1 and 3.8 s, but later passes 2.7 to 3.0 s instead of 2.0.

## Settings, all rejected

Two nodes on four cores of a quiet machine, 2.5 million rows, `0ac2c7dd`. The range of six runs, in seconds. No warm-up had time to run.

| Setting | First pass | Fourth pass |
|---|--:|--:|
| **Default** | 14.5 to 21.5 | 4.0 to 4.7 |
| `CICompilerCount=4` | 17.8 to 25.8 | 3.6 to 4.1 |
| `Tier3DelayOn=1` | 15.0 to 21.4 | 3.8 to 4.5 |
| Less inlining and fewer loop optimizations | 13.6 to 21.2 | 4.0 to 4.3 |
| `CICompilerCount=4`, and tier 4 thresholds at about 40% | 20.5 to 25.8 | 3.0 to 3.6 |
| `CICompilerCount=4`, and those at three to six times | 15.4 to 22.0 | 3.5 to 4.1 |
| `TieredStopAtLevel=1` | 10.1 to 15.5 | 5.2 to 6.7 |

Wrong guess: more compiler threads would end the slow profiled code sooner. The optimizing compiler has more work than the whole cold pass lasts, so
each further thread only takes a core from the pass. Even without it, the cold pass takes 2.5 times as long as a warm one.

The same nodes with 8 million rows, at `06a38f3c`, in three runs:

| Setting | First pass | Nightly pass | Its inference |
|---|---|---|---|
| **Default** | 18.1, 14.1, 18.4 | 8.0, 4.2, 5.8 | 3.2, 2.5, 3.5 |
| The lower thresholds | 17.0, 13.5, 17.4 | 8.0, 6.3, 5.1 | 3.3, 2.2, 3.0 |
| Those and the JVM's own inlining limits | 25.2, 22.5, 25.7 | 8.9, 7.4, 8.8 | |
| A young generation of 96 MB instead of 32 | 17.6, 12.9, 15.8 | 4.9, 3.9, 5.3 | 3.1, 2.3, 3.3 |

In half of the runs the nightly pass waited 2 s for the merge's last compaction. The larger young generation may gain 5%, but its request latency was
not recorded, and [earlier measurements](../design/jvm-settings.md) show longer pauses.

## Recorded profiles

A start-up cache with the profiles of nine passes over 300,000 rows was tried once, on the overloaded machine. A cold pass over 1.25 million rows used
22.8 CPU-seconds instead of 27.2, of which the compiler had 12.0 instead of 8.8, and took 9.3 s instead of 7.1 s. JDK 25 caches no compiled
code, and the training would add half a minute to the first command.

## Next

- Measure the early passes of the warm-up on one node with 16 cores.
- Try recorded profiles with `SkipTier2IfPossible`, which should compile during the load without running a pass.
- Each local node compiles the same code. One node per machine avoids that.
