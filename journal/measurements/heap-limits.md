# Finding allocations outside the budget

Three scripts each ended every node with one pass, and reading the code had found their causes one by one.
`HeapLimitProcessTest` instead crosses 13 table shapes, each at a documented limit, with 30 kinds of request and job,
on three nodes of 128 MiB. It sends each kind alone, from up to eight clients, and then all kinds at once. Its first
run ended nodes on 7 of the 13 shapes.

| Ended a node | Cause | Remedy |
|---|---|---|
| Scans, filters and passes over 1 MiB cells | A dictionary decoder took 32 entries at once, and 12 bytes for each stored byte | Chunks are bounded in bytes, and long ones are decoded in two passes into an exact array |
| A pass over wide rows | `RowCursor` held 512 rows, and the sample a whole column | The cursor shrinks its chunk; the sample streams |
| A long value that wins a large group | `Outbox` reserved nothing | Its writers reserve as they grow |
| Policy `merge` | A range had 2²⁰ rows of any size | Ranges are sized in bytes, and entries are reserved. The script's pass now commits |
| An `IN` list of 500,000 values | It was charged 5 times its 9 bytes per value | 160 bytes more per value, and one set instead of two |
| Concurrent `getAll` | A batch of reads kept all responses, 85 MiB, after their reservations had ended | The batch is drained as it runs |
| A load of long cells | Encoding one column makes about 7 copies of it, and 2 were reserved | Reserved |
| `check` of 2,000 columns | A scan thread's tables and hashes, 50 MiB | Reserved |
| `export --on-nodes` to Parquet | A dictionary of 1 MiB per column, and pages of 100 cells of 1 MiB | Both follow the writer's reservation |
| `load --on-nodes` of such pages | A page was assumed to have 1 MiB | Estimated from the mean cell |

The stack of an `OutOfMemoryError` named the cause in half of the cases. For `getAll` it pointed at a buffer that
was reserved correctly; only a heap dump showed who retained it.

Counting the copies of long cells in `SegmentBuilder` itself was wrong. Merges of memtables then filled a segment
sooner and wrote it to a file, so scans failed on a full disk. Only loads count them.

## The candidates of a search

With 2,000 rules, the candidates of one `RowSearch` held about 60 MiB and ended a node of 128 MiB during `check`
(`-Dheap.shapes=MOST_RULES -Dfuzz.seed=3`). The fault depends on timing: a repeated run of the same code ended no node.

Each candidate now reports an estimate of its bytes to `SearchMemory`. A running search reserves in steps of 64 KiB,
and a suspended one reserves what it retains above 2 KiB, so small searches never lock the shared account. A large
search thus also notices that its job was aborted. Dropping retained candidates under memory pressure was rejected,
because nothing proves that a recomputed candidate has the same costs, and no result may depend on the load.

| One worker, in one process | Before | After |
|---|---|---|
| Reserved at the peak of the live heap (50 MiB), 667 rows under 2,000 rules | 21 MiB | 44 MiB |
| Peak reservation, 1 million insurer rows, error rate 1% | 61 MiB | 61 MiB |
| CPU of that pass, mean of the last 5 of 14 passes in 2 processes | 3.1 s | 3.0 s |

The rewrites were identical, also for 10 million rows, whose pass reserved at most 1.2 GiB of a heap of 3.6 GB.
On nodes of 128 MiB, the guarded passes under 2,000 rules still abort through `HeapMonitor`.

## The disputes of a group

The reservation of the candidates did not end the failures. With a fifth or half of the cells wrong instead of 4%, `check`
ended a single node of 128 MiB in every run, with and without `SearchMemory`. The class histogram showed 180,000 disputes
and no candidates: `BatchPlan` counted a row in a group as one entry of 2,000 bytes, although it had up to 50 disputes. Each
dispute beyond the third now adds its own bytes. In six runs with one and three nodes and 4 to 50% wrong cells, the job then
aborted on its budget and no node ended; two of the six had ended one before.

## Not done

- Several passes on these tables abort through `HeapMonitor`, not through a reservation.
- A request is parsed before its objects are charged, and followers do not charge the filter of a conditional write.
- The symbol tables and slices of open segments, about 3 KB per column, are outside the budget.
