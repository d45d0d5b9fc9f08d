# A reader's queries ended nodes

**Found by** independent tests of 0.3.0 (the first three rows), and by about 60 hostile statements that were written to check the fix (the last two).

| Symptom | Cause | Fix |
|---|---|---|
| 32 sorts per node aborted three nodes of 4 GiB in 19 s | The driver's text setters call C functions that let DuckDB's out-of-memory exception escape through JNI | `TextArena` allocates through `duckdb_v2_arena_allocate`, which returns an error code. One allocation now serves a whole vector |
| 500 subqueries in 7 KB ended a node with SIGSEGV | DuckDB recursed beyond the thread's stack of 1 MiB | A query's thread has 64 MiB. These statements now reach the memory limit, and get 53200 |
| `upper` of 3,000 cells of 500 kB took 1.8 GB of native memory | The result's buffer omits the text of cells, and a filter collects 2,048 rows before it passes any on | A buffer of one chunk, and `enable_caching_operators = false` |
| 40 nested `quote_literal`, `quote_ident` or `ARRAY[...]::text` exhausted the node's heap | The planner folds constants, and each level doubled the text | `Expansion` reserves what a statement grows by, and limits a constant to 8 MiB |
| So did 1,500 references to a derived column of 2 MB | Each reference was copied, and only the literal was counted | The same |

The kind is removed by [a child process](../design/engine-process.md). A computed row, which can be as large as the engine's memory, is now reserved in the node's pool before it is read.

**Wrong guesses.** The result's buffer alone was blamed for the third row. With that fixed, a unit test passed, but the original statement still took 450 MiB and got 53200:
its plan has a filter, and the test had none. For the first row, pointing the vectors at memory of our own was rejected unbuilt, because nothing says how long an operator keeps a chunk.

**Also fixed.** `set_config('application_name', ...)` with 900 kB made libpq drop the connection. The name is cut to 63 characters.

**Tests.** `EngineIsolationTest`; `PlannerTest.foldedConstantsCannotGrowWithoutBound` and `copiesOfADerivedColumnAreReserved`.
