# `verify --pass` of an undo ignored the reference table

**Found by** a tester of passes. It reported no violations and changed reference tables, although nobody had written to them and the
identical live table had a violation.

**Cause.** It compared their fingerprint with the pass's, which only a repair records.

**Fix.** Any other kind of pass is verified against the current reference tables. As for the live table, that fails if one is missing
or inconsistent.

**Test.** `RuleClausesTest.snapshotOfAnUndoIsVerifiedAgainstTheCurrentReferenceTable`.
