# A comparison with a number depended on the plan

**Found by** independent tests of 0.3.0.

**Symptom.** `premium > 900` selected `1e30` but not `1_500`. Inside `OR` or `FILTER` it was the reverse.

**Cause.** A shard parsed cells with `BigDecimal`, and the engine with its own cast.

**Fix.** Both use `CellNumbers`. The engine keeps 18 fraction digits, so it gets the exact number rounded towards the side that preserves the comparison. A comparison with a float is no longer a shard's filter, because that compares decimals.

**Cost.** [The design](../design/one-parser-per-type.md) has the measurements.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan`.
