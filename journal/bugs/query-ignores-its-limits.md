# A query ignored its timeout, failed another session's, or filled the disk

**Found by** independent tests of 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| 95 correlated subqueries ignored `statement_timeout` and a cancel request | The driver cancels only a prepared statement, and DuckDB's planner checks for a cancellation only between its steps | The session closes the query's socket and returns at once. The engine interrupts the connection every 100 ms |
| One query's XX000 made another session's sort fail with 58030 | An internal error discarded the instance, and its successor emptied the shared spill directory | By DuckDB's source, only a fatal error invalidates an instance, so an internal one now fails only its query. Each process has its own directory |
| A sort spilled into 90 to 100% of the free space | `max_temp_directory_size` had no effect as a start-up option | It is set after the start, and every 100 ms while a query is open. The largest spill left 99 of 200 MiB |

A query that still runs a second after its cancellation gets the lowest priority. The node replaces the process as soon as no other query is open, or at once if 17 such
queries have accumulated. Killing it at the first would let any cancelled report fail the other sessions' queries.

The query of the second row was valid: DuckDB cannot decorrelate a subquery beside a `count` without `GROUP BY` in another correlated subquery, also in `HAVING` or `LATERAL`.
`AggregateSeparator` moves such aggregates into a subquery of `FROM`. If the inner subquery has one of those aggregates itself, it is refused by name. `SemanticsTest` has the queries.

**Tests.** `EngineIsolationTest.cancelledPlanningStopsWithoutFailingOtherQueries` and `internalErrorLeavesTheSpillFilesOfOtherQueries`; `DatabaseTest`.
