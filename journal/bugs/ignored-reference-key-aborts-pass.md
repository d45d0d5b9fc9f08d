# Reference rows with an ignored key aborted every pass

**Found by** the tester of the clients and connectors.

**Symptom.** With `ignore zip = 'TBD'`, two reference rows with that zip and different cities failed `repair`, `check` and `verify`.

**Cause.** `ReferenceReader.addValue` tested only the dependent against the ignored values.

**Fix.** It tests each cell of the key too.

**Test.** `RuleClausesTest.referenceRowsWithAnIgnoredKeyMayDiffer`.
