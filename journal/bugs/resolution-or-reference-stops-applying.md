# A resolution or a reference table silently stopped applying

**Found by** independent tests of 0.3.0.

**Symptom.** Under `zip ~> city`, an edit outlasted a resolution. A new column `status` in a reference table ended its authority under `where status = 'active'`.

**Cause.** The confidence threshold of `~>` applied to a resolved value too. A rule's conditions bind to the reference table's current columns, and the new one was NULL.

**Fix.** A resolution is never withheld. A load or `ALTER` that would change that binding is refused. The check precedes the command, so the log's entries are unchanged.

**Cost.** A load that adds columns reads the catalog once more.

**Test.** `ValueFormInvariantTest.resolutionAppliesUnderAnApproximateRule` and `RuleClausesTest.columnThatWouldDisableAReferenceTableIsRefused`.
