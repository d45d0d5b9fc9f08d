# Allocations outside the memory budget (partly open)

**Found by** the developers, who listed them in [memory-budget.md](../design/memory-budget.md) and [heap-limits.md](../measurements/heap-limits.md). To find those
that matter, `HeapLimitProcessTest` ran with the shapes `MOST_RULES`, `MANY_COLUMNS` and `WIDE_ROWS`, which it omits by default.

**Fixed: the sample of a wide table.** A dry run on 2,002 columns ended nodes of 128 MiB. Both recorded stacks were in
`TableSample.drawSample`, which gathers 2,048 rows of every column on every worker. It reserves four times its expected size beyond
2 MiB, so such a pass aborts. `SmallHeapProcessTest.passWhoseSampleExceedsTheHeapAborts` shows it.

**Fixed, each in its own file:** [verify](verify-of-wide-rows.md) and [check](check-of-wide-rows.md) of wide rows,
[a pass's rewrites](long-cells-abort-pass.md), [long primary keys](long-primary-keys-end-pass.md),
[merges and undos](concurrent-merges-exhaust-heap.md), [Parquet statistics](parquet-statistics-exhaust-heap.md) and
[the log of `run`](run-holds-log.md).

**Fixed: buffers per column.** With `MANY_COLUMNS`, a node ended while all kinds of request ran at once. Parquet's dictionaries had 16 KiB
for each column, 42 MB in all, so a writer with less than 64 KiB per column uses none (`ParquetWriterMemoryTest`). Another 33 MB were
the emptied hash tables of finished `ReadScope`s, which sections retain. A scope drops its table
(`WideTableHeapTest.sectionsDoNotRetainTheTablesOfFinishedScopes`).

**Not repeated: frames between nodes.** Five nodes of 128 MiB took writes of 30 kB and 1 MB from 12 connections, and loads of 30 MB, for
70 s. Two nodes were paused in turn, for 20 s each. No node ended, and at most 98 MiB were live. Unsent and incomplete frames are in
Netty's buffers, and the Raft, file and exchange senders each have a window.

**Not repeated: the merge that a retained index keeps.** Each of 16 tables of 900,000 rows got an upsert of 1.8 MB, an index and an
indexed pass, on one node of 128 MiB. Afterwards 38 MB were live. A merge of loads keeps at most a hundredth of the heap per shard, and writes the rest to files.

**Open.** On 128 MiB, some jobs on `WIDE_ROWS`, `MANY_COLUMNS`, `MOST_RULES` and `ONE_GROUP_OF_DISTINCT_VALUES` abort through `HeapMonitor`
instead of a reservation. For `WIDE_ROWS`, dumps show about 30 MB in copies of single tuples, in the count and in the exchange.
