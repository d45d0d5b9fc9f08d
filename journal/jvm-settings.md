# Garbage collector, compiler and thread priorities

## Problem

On two cores, the first pass over 1 million rows per node took 38 s and the next one 15 s. The optimizing
compiler had used 29 core-seconds. During a pass the p99 write latency was about 100 ms, against a target
of 25 ms, and G1's young pauses were 20 to 70 ms.

All figures are single runs on virtual machines of 2 cores and 8 GiB, whose speeds differ, so small
differences mean nothing.

## Compiler

Four machines per setting, 2 million rows each, G1, at `2fb4293`.

| Options | First pass | Second | Third |
|---|---|---|---|
| Default | 26.0 s | 10.4 s | 10.3 s |
| **`FreqInlineSize=120`, `InlineSmallCode=1000`** | **17.0 s** | **9.7 s** | **8.7 s** |
| Trap limits of 0, to avoid recompilation | 17.3 s | 11.3 s | 11.0 s |
| Both | 18.5 s | 11.7 s | 12.0 s |

Less inlining is the default. Without speculation the screen's loops ran half as long again (4.8 against
3.2 s).

## Collector

| Collector | Setup | First pass | Warm pass | Write p99 in the pass |
|---|---|---|---|---|
| **G1** | 16 machines, 1.5 million rows each, `20c54f4` | 43.0 s | 26.1 s | 64 ms |
| ZGC | the same machines | 56.8 s | 32.7 s | 27 ms |
| **G1** | 4 machines, 2 million rows each, `2fb4293` | 26.0 s | 10.3 s | 60 ms |
| Generational Shenandoah | 4 other machines | 33.0 s | 15.1 s | 24 ms |

This is a real trade-off: a concurrent collector brings the p99 close to the idle 20 ms, and makes the pass
25 to 45% longer. G1 stays the default, because the pass's time is the main figure and because neither
concurrent collector was tried with 10 million rows per node, where the heap is much fuller. An operator
who prefers latency sets `FDREPAIR_NODE_JAVA_OPTS="-XX:-UseG1GC -XX:+UseZGC"`.

## Priorities and heap size

Pass and compaction threads run at nice value 10, and the heap no longer shrinks between passes. Together
these took the write p99 from 94 to 64 ms; they were not measured separately, and the table size also
differed (2 and 1.5 million rows per node). A thread inherits its creator's nice value and cannot regain
priority, so background threads never start foreground ones. `SCHED_IDLE` was not tried, because any other
busy process on the machine would starve the pass.

## Failed: hashing compressed text without decoding it

Decoding and hashing dictionary entries is the screen's largest cost. A polynomial hash modulo 2^61 - 1 can
be computed from the compressed symbols, with one multiplication each. We guessed that the decoder's
dependent stores were slow under virtualization, and expected 6 ns per entry. Best of three alternating
runs on a busy machine, in ns per entry:

| | Policy number | Email | Street |
|---|---|---|---|
| Decode, then komihash | 17.9 | 42.2 | 22.1 |
| Polynomial over symbols | 22.8 | 56.8 | 25.1 |

It was slower, probably because each entry's loop ends in a mispredicted branch, and it was not committed.
