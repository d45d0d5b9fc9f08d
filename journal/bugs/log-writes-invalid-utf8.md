# `log` wrote cells that are not UTF-8 without a message

**Found by** a review of the same fix in `export`.

**Symptom.** `log` succeeded for a pass that had rewritten a Latin-1 cell of an earlier release.

**Cause.** Only the rows of a table were checked.

**Fix.** `log` writes U+FFFD for such bytes, and a notice names the first cell's key and column. Refusing the cell, as
`export` does, was tried first: the tester of that fix showed that the pass's log, which is immutable, could then never
be written. `decisions` is unchanged: a pass
stores its values as shortened text for display, which is always valid UTF-8.

**Test.** `CommandsProcessTest.exportRefusesAStoredCellThatIsNotUtf8`. Its assertion on CSV passed without the replacement, because
the CSV writer decodes each cell itself. It therefore also writes the log as Parquet, and loads that file.
