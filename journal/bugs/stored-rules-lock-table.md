# Rules that release 0.2.0 stored locked their table

**Found by.** The tester of the operator's tools.

**Symptom.** After an upgrade, `zip -> debit<>credit` made `rules set`, `log` and `verify` fail. The next load
never released the table's lock, and the retention task of all tables restarted in a loop.

**Cause.** Stored rules are text, and every reader parses them with the current grammar. That has the
operators `<>`, `~>` and `!=` and the list `in(`, all of which 0.2.0 read as parts of names.

**Fix.** The catalog does not record which release stored a text. If a text is invalid, the one parser
therefore reads it with the tokens of 0.2.0, and reports the first error if that fails too. This also lets a
backup of such rules be restored. A text that is valid in both ways, such as `ok!='x'` in a table with the
columns `ok` and `ok!`, keeps the meaning that it has had in every later build.

**Test.** `RulesParserTest.parsesTheUnquotedNamesThatTheFirstReleaseStored`.
