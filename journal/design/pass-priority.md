# The priorities of a pass's threads

## Problem

All of a pass ran at nice 10, so that requests get a core at once. A thread of normal priority on the same core then gets nine tenths of it. On 64 and 400 machines, the last node of a round had mostly
not been running. Two things in the traces of `02d6793b` and `c36c8b99` point at the priority:

- In the late iterations' rounds, the last node typically needed 20 to 40 ms for 2 to 5 ms of CPU time. That added up to 1.3 of 2.0 s in 32 rounds on 64 machines, and to 2.2 of 4.8 s in 58 rounds on 400, without the two slowest machines.
- The optimizing compiler ran at normal priority, for 3.3 CPU-seconds per node, in bursts on a different node in each round.

The second was estimated with the [model of the placement](placement-by-availability.md), by giving the pass the CPU time of other threads in each step of over 200 ms. These are upper bounds, in seconds:

| Sum of the rounds' maxima | Nightly, 64 | First, 64 | Nightly, 400 |
|---|--:|--:|--:|
| After the placement | 19.2 | 58.3 | 41.4 |
| Without the optimizing compiler | 16.5 | 48.4 | 35.7 |
| Without the collector | 17.3 | 51.5 | 36.2 |
| Without stolen time | 14.8 | 45.4 | 29.0 |

## Options

| Option | Judgement |
|---|---|
| **Short steps run on threads of normal priority:** the transfers, the answers to lookups and the small iterations | Chosen. A process may not raise a thread's priority, so the step moves to another thread |
| **The compiler runs at nice 19 during a large pass,** if the process may undo that | Chosen. The systemd unit grants the right |
| Each worker's own thread at normal priority throughout | No gain in two [dry runs on 64 machines](../measurements/second-night-on-64-machines.md#the-switches). `30562b40` has it as a switch |
| The compiler at a low priority for good, which needs no right | Under an overload of requests it would get about 1% of a core, and the node would stay slow |
| Excluding methods from compilation by a directive | The JVM would then never compile them |

## The compiler

Four local nodes of one core with 4 million rows. After a restart and the warm-up, two of the nodes had their compiler lowered, so both settings met the same noise. Each figure is one node's busy
time in the first dry run, in seconds. The indexed pass ran twice, with the nodes swapped.

| | Compiler at nice 0 | At nice 19 |
|---|---|---|
| Indexed pass | 2.04, 1.90, 2.02, 1.91 | 1.36, 1.25, 1.39, 1.23 |
| ... its own CPU time | 1.00, 0.99, 0.94, 0.97 | 1.02, 0.96, 1.04, 0.97 |
| Full pass | 3.19, 3.21 | 2.49, 2.92 |

The pass gains as much as the compiler had taken, and the code that stays unoptimized meanwhile costs it about 3%. A node with a tenth of a real node's rows has a greater share of compilation.

The trace's `cpu` and `late_cpu` count only background threads, and so now omit the steps at normal priority.
