# Allocations outside the memory budget (partly open)

**Found by** the developers, who listed them in [memory-budget.md](memory-budget.md) and [heap-limits.md](heap-limits.md). To find those
that matter, `HeapLimitProcessTest` ran with the shapes `MOST_RULES`, `MANY_COLUMNS` and `WIDE_ROWS`, which it omits by default.

**Fixed: the sample of a wide table.** A dry run on 2,002 columns ended nodes of 128 MiB. Both recorded stacks were in
`TableSample.drawSample`, which gathers 2,048 rows of every column on every worker. It reserves four times its expected size beyond
2 MiB, so such a pass aborts. `SmallHeapProcessTest.passWhoseSampleExceedsTheHeapAborts` shows it.

**Open.** With `WIDE_ROWS`, rows of 3 MB, a node ended while all kinds of request ran at once. That was one of two runs, and one run before these fixes passed. The cause is not known. The frames
between nodes, the builders of `undo` and the merges of scans are still not charged.
