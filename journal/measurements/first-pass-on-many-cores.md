# Serial steps and profiled code in a first pass

This continues [the first pass on 16 cores](pass-cpu-on-real-nodes.md#the-first-pass-on-16-cores), with its command. Before these changes, three runs on the idle machine took
4.44, 4.15 and 4.50 s, and DuckDB's first repair 8.2 to 9.2 s: a factor of 1.97, for a goal of 2.

Of that time, the parallel loops had about 1.8 s, serial steps 0.6 to 0.7, and the collector's pauses 0.55. Half of the pauses copy 58,000 waiting searches of about 5 KB and 140 objects each.

The figures below are from CPU profiles on a busy machine, where elapsed times cannot be compared. `bench quality` had the log digests of `89c09be8` on two new seeds of five workloads.

## Serial loops

CPU milliseconds on the pass's own thread, in one profile each.

| Now on all cores | Before | After |
|---|--:|--:|
| `SearchRunner` lists the requests and finds the ready searches | 170 | 48 |
| `BatchPlan` checks the summaries | 54 | under 14 |
| `Placeholders` scans the cells | 36 | under 14 |
| The decisions are sorted while the patch is encoded | 30 | 0 |
| **The whole thread** | **718** | **458** |

In the nightly pass of a two-core node with 4 million rows, `Placeholders` fell from 9 to 4 ms and `BatchPlan` from 17 to 10.

## Profiled code

A branch that the warm-up never took deoptimizes its loop. All cores then run profiled code, and share its counters, until the compiler has finished again.

- The warm-up has a pass on one worker, which fills its buffers and takes the branches of a node without peers.
- `ChangeSender` flushes at one limit, and `RecordBuffer.isFull` is gone. That removes two rare branches. The flushes' CPU time did not fall: 1.09% before, 1.16% after.
- Three long loops call a method per element, which is compiled by itself: in `SuspectGroup`, `IdSequences` and `KeyFilter`.

These were measured together. Of 13,000 to 15,000 samples in the pass, **1,318, 1,936 and 1,544 were in interpreted or profiled code before, and 937 and 609 after.**
The compiler's own 5.4 to 7.1 CPU-seconds did not change.

## Failures

| Variant | Result |
|---|---|
| `Tier3MinInvocationThreshold=4` and `Tier4MinInvocationThreshold=15` | 2,286 such samples instead of 1,936; the compiler took 5.66 s instead of 5.61 |
| Three times the warm-up's passes | The first night compiles for 0.80 s instead of 1.03, with no gain in the pass's threads, for a 26 s longer warm-up |
