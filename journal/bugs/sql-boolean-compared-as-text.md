# `active <> true` selected the cells `t` and `True`

**Found by** the tester of the clients.

**Symptom.** A `DELETE` of inactive rows removed all rows of a file from PostgreSQL, pandas or Excel.

**Cause.** The constant was cast to the text `true`.

**Fix.** The cell is parsed as a boolean. A shard gets the list of all spellings, so an index still applies.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan`.
