# No pass could commit under a legal rules file

**Found by** the tester of limits: 50 dependents with an `in` list of 10,000 values. The pass aborted with "5 attempts each lost a worker".

**Cause.** The decision named each count by its rule's text, and exceeded the 4 MiB of a Raft command. Each failure restarted the driver.

**Fix.** [Rule texts are abbreviated](rule-text-repeats-clause.md). Since column names and cell values can be long too,
`PassRecordLimits` bounds every list and the abort reason, so that any decision fits. Totals stay exact.

**Test.** `CatalogGrowthTest.passCommitsUnderRulesWhoseTextsExceedARaftCommand`.
