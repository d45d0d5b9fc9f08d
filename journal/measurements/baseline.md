# The baseline, v0.1.0

All later speed is measured against commit `74c2c49` (tag `v0.1.0`), the first on which the main job
ran end to end with its process tests. [docs/one-machine.md](../../docs/benchmarks.md#one-machine) has the
alternating comparison on an idle machine. These are the figures from when it was tagged.

## One machine

`./fdrepair bench --nodes 8 --rows 10000000 --seed 21 --memory 4g`, pinned to 16 cores of a 32-core
virtual machine whose load average was 40 to 78, with 2,000 reads/s and 2,000 writes/s. The load
makes the times pessimistic.

| Figure | Value |
|---|---|
| Pass, first after start-up | 78.4 s; screen, count and inference together 71.0 s |
| Rewrites, rounds | 158,751, 147 |
| Bytes shipped per row | 17.1; the busiest node received 1.01 times the mean |
| Violations, lost writes, log mismatches | 0, 0, 0 |
| Precision, recall | 0.9905, 0.9750 |
| Load, verify | 70.9 s, 19.9 s |

## 16 machines of 2 cores

With 160 million rows and `-P placeholder-share=0.0075`, the first pass committed in 163.9 s. `verify`
had not finished after six minutes and was stopped, so that pass is unverified.

A profile of warm passes at 1 million rows per node, three commits earlier, set the order of the speed
work: the inference search took 33% of the CPU, scans for lookups without an index 27%, and the screen
25%. We had expected shipped bytes to be the first cost. They were already at half of their budget, and
CPU time was the whole problem.
