# One memory budget per node

Every queue of 0.2.0 was bounded, but per shard or connection, and the bounds added up to several
heaps. Cursors, `IN` lists, 30 KB writes, a `check` or a dry run each ended nodes of 256 to 512 MiB.

## Decisions

- **Pools with a guaranteed and a maximum share**, not one counter. A SQL statement holds memory while
  it waits for a shard request, so with one counter full sessions would starve their own requests.
- **Requests are refused, and never wait.** Waiting while holding a reservation can deadlock. The price is goodput: on a
  512 MiB node, 39 of 40 simultaneous `IN` lists of 45,000 keys were refused, although about four fit.
  "Progress" below has the remedy.
- **Raft logs are bounded in bytes.** MicroRaft keeps 2,000 entries behind a snapshot. With every other
  bound in place, 30 KB writes still ended two of three nodes, with over 7,000 entries on the heap.
  With the retained entries bounded too, 660 connections made 74,917 such writes in 60 s with no error.
- **Large rows.** A limit on writes is not enough, because loads and passes also grow rows and cannot
  afford to read them. So scans split a row over pages, and `get` falls back to a scan. The limit is a
  field of the log entry, so old entries replay unchanged.
- **`getAll` is not paged**, because one shard's keys are read atomically.
- **Jobs have a measured limit as well** (`HeapMonitor`). Alone, at 75% of the heap, it failed: the serial
  collector's old generation ends at 69%, and the counter filled the heap with the answers to one round
  before it reached any point that could throw. Those buffers now reserve as they grow.
- **Lost attempts** are counted apart from attempts, because attempts can fail in quick succession,
  without any work, until a dead node is detected.

## Progress

All figures are from a shared machine, with three nodes unless stated.

Consumers that grow together fill the pool and then all fail. Releasing a refused consumer's bytes at the
refusal was rejected, because an idle session would keep the memory without the charge. Instead one
consumer per pool, and any of at most 64 KiB, may overdraw it. A long statement's tokens are counted
before any is kept. Scan pages start at 16 KiB, because one session's 15 cursors had needed 138 MiB.

| On 512 MiB, without retries | Before | After |
|---|---|---|
| Sessions that open 15 cursors, of 12 | 0 or 1 | 12 |
| `IN` lists of 45,000 keys, of 40 | 0 or 1 | 1 or 2; with its result, each takes half of the pool |

## A pass's estimates

`ReservingCounter` reserves for what the counter hands to a policy, so neither policy accounts for its own
objects. Its constants were fitted to the live heap after each round, on six workloads of 60,000 rows.
The insurer table at 30% errors reserves 1.3 to 1.5 times its sampled peak. Ten million insurer rows on
one node of 3,600 MiB reserved 1,278 MiB, with no full collection and no pause above 88 ms.

`HeapMonitor` called `System.gc()` above 88% use. Under G1 nodes run that concurrently, so it never
produced the full collection for which the monitor waited. The call is gone, and the monitor is passive.

## What heavy use on 256 MiB found

| Use | Failure | Remedy |
|---|---|---|
| 2 MB written to each of 80 tables | From about 40 tables on, writes were refused and no compaction was due | A bound per shard |
| Four loads at once | Three never ended: the client polled a failed attempt, whose error was `OVERLOADED` | Admission when the shard opens |
| 100 readers of `fdrepair.rewrites` | The node ended | Their pages are reserved |

A row of 66 MiB written by 0.2.0, which could not export it, is exported whole after the upgrade.

## 30% dirty rows

A rewrite took about 200 bytes that could not spill. `c1455509` and `cdff28e4` keep rewrites, causes, decisions, selected rows and
the groups to read encoded in spillable arrays. Ten million `insurer` rows then finished on 3,600 MiB, but at the same 380 bytes of heap
per row, nodes of 256 MiB still aborted through `HeapMonitor`. We expected a structure that grew without a reservation.
Heap dumps at the abort showed none. Spillable arrays were over half of the live heap, and the budget's 65% of the heap was also the size
of the serial collector's old generation, which left nothing for classes, jar directories (5 MiB) and the sample (10 MiB).

| Three nodes, `-P error-rate=0.3`, single runs | `insurer`, 256 MiB | `claims`, 256 MiB | `insurer`, 128 MiB |
|---|---|---|---|
| Before | Aborts at 162 MiB | Aborts at 163 MiB | Not run |
| An old generation of 80% (`NewRatio=4`) | Aborts at 195 MiB | Aborts at 194 MiB | Aborts at 97 MiB, in the screen |
| ... and spillable arrays leave up to 48 MiB more | Commits | Commits | Aborts at 99 MiB, in the inference |

The second change was not run alone. For both workloads, the sorted export after the pass had the same checksum on three nodes
with 256 MiB and two cores as on one node with 3 GiB and four cores. One edit in a group of 30 million rows took 2.5 s on three nodes of
512 MiB, and a second edit 1.1 s.

## Small heaps and dense nodes

Two aborts through `HeapMonitor` had one cause: arrays that can spill took the heap first, and never give it back.

**Long values on 128 MiB.** A `merge` of 70 values of 1 MiB with a node down aborted in some runs. A dump had 37 MiB of spillable
groups, 15 MiB of classes and jar directories, and about 20 MiB in copies of summaries and messages. The headroom for the last two was capped at a quarter of the
jobs' limit, 19 MiB, although neither shrinks with the heap. The cap is now half. The most live bytes after a full collection went from 90 MiB in four
passes, of which one aborted, to 79 MiB in ten; the monitor's limit is 97 MiB. 350,000 `insurer` rows with 30% errors now commit on three such nodes.

**The screen of a dense node.** Six million `insurer` rows aborted on 220 MiB.

| In the dumps | MiB | Remedy |
|---|--:|---|
| Recycled slabs of the first scan's records, under the screen's overdraft | 93 | A table above 80 bytes of budget per row gets no overdraft, and its free slabs are released between the two scans |
| The representatives' addresses and row counts, without a reservation | 24 | Spillable, like the weights and recencies of all rows, which took 8 bytes per row each |
| Eight threads' sort buffers | 30 | One thread per 32 MiB of budget; released after each scan's rounds |

Limiting only the records' slabs was not enough: the pass still aborted at 177 MiB. With all three changes it finishes on 170 MiB, which is the 29 bytes per row
of a dense node, with at most 116 MiB live.

That was declared done too early. Twelve million rows on 340 MiB under G1 aborted three more times, each with another cause:

| Phase | In the dump | MiB | Remedy |
|---|---|--:|---|
| Second scan | Links of the counted sources, which took all that was free, and then the aggregation tables | 83 and 52 | Several scans, each within a third of the budget |
| Rounds of the screen; no abort, but 268 MiB live | Each run's partition offsets, which grow with the square of the rows | 38 | Spillable |
| A nightly pass's first round | The changes of 49 groupings, each of which may send eight rounds' worth | 46 | On a large table, rounds of a 512th of the budget per grouping |

The first pass then committed with at most 221 MiB live, and a night's dry run after a restart finished with 229 MiB. A node of the full size, with 33 million rows, was not run.
What still grows with the rows on the heap is 5 bytes per representative, and 4 bytes per KiB of open files.

## Not done

- A pass's rows do not spill, and its slabs do not shrink to make room for them. The first count is
  charged as if every row were disputed, although the clear cases need less. Cell sizes come from 64 rows.
- On 3,600 MiB that pass causes full collections of 0.8 to 1.4 s, probably because each batch becomes garbage in the old
  generation. Halving the batches of a pass that needs several anyway is untried.
- `check` drops its forecast, then its samples, instead of computing them in key ranges.
- Not charged: a frame from another node until it is complete, unsent Raft, file and exchange frames,
  the builders of `undo`, and the overlay merges that scans start.
- A pass can still grow a row, by copying large values into many of its cells.
