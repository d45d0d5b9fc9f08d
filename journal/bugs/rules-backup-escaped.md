# The backup of the rules changed their values

**Found by.** The tester of the operator's tools.

**Symptom.** `rules show T > FILE` wrote U+202A as six ASCII characters. The restored `ignore` matched
nothing, and the next pass rewrote correct cells.

**Cause.** The command escaped control characters for a terminal wherever its output went, and the rules
grammar has no escapes.

**Fix.** It escapes only if the standard output is a terminal. `System.console` cannot tell, because it is
also absent if only the input is redirected, so the command calls `isatty`.

The tester of the fix found that the final line feed took a text of the maximum length over the limit. It is
omitted there.

**Test.** `CommandsProcessTest.redirectedRulesAreExact` and `LauncherProcessTest.rulesOnATerminalHaveEscapedControlCharacters`.
