# One memory budget per node

Every queue of 0.2.0 was bounded, but per shard or connection, and the bounds added up to several
heaps. Cursors, `IN` lists, 30 KB writes, a `check` or a dry run each ended nodes of 256 to 512 MiB.

## Decisions

- **Pools with a guaranteed and a maximum share**, not one counter. A SQL statement holds memory while
  it waits for a shard request, so with one counter full sessions would starve their own requests.
- **Refuse, never wait.** Waiting while holding a reservation can deadlock. The price is goodput: on a
  512 MiB node, 39 of 40 simultaneous `IN` lists of 45,000 keys were refused, although about four fit.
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

## Not done

- The counter's tables, the working table's changes, disputed rows, rewrites and patch staging have no
  reservations of their own: only 600 bytes per violating group and the measured limit, which takes
  effect at the next reservation or round. A long step between two such points can still fill the heap.
- `check` drops its forecast, then its samples, instead of computing them in key ranges.
- Not charged: compaction buffers, `--on-nodes` readers and writers, and node-to-node frames in flight.
- Retained snapshots keep their memtables on the heap. They are charged, so enough of them block writes.
- Repeated loads of different columns can grow a row until compaction cannot hold it.
- The measured limit has not been run under G1, where it requests a full collection above 88% use.
- Idle connections, cursor eviction, refused frames, SQL refusals and the reduced `check` have no tests.
