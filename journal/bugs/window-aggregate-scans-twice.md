# A window aggregate omitted rows while any client wrote

**Found by** independent tests of 0.3.0.

**Symptom.** `count(*) OVER (PARTITION BY phone)` returned 193 to 199 of 200 rows in 30 of 30 results. With a lookup, one result mixed two table versions.

**Cause.** DuckDB's optimizer `window_self_join` turns such a window into two scans and a join. The planner had counted one scan, so the statement had no repeatable cut.

**Fix.** That optimizer is disabled. So that no other rewrite can do the same in silence, `SingleScan` refuses a second scan of an input outside a repeatable cut, in fragments too. See [One state for every read](../design/read-consistency.md).

**Test.** `StatementOutcomeProcessTest.historyOfReadsKeepsEveryPromise` and `EngineTest.inputThatCanChangeIsScannedOnlyOnce`.
