# A cell was compared as text with a computed array of UUIDs

**Found by** the tester of the SQL fixes. `DELETE FROM claims WHERE policy <> ALL (ARRAY(SELECT id::uuid FROM policies))` removed valid rows whose cells had capital letters.

**Cause.** The fix that made `::uuid` normalize caused it. The branch for computed arrays found a common type by itself, for which a UUID is a string, and so compared the cell's spelling with the
normalized one. An array literal beside a UUID was text too.

**Fix.** That branch parses the cell as every other comparison does, and the literal becomes an array of UUIDs. A UUID beside a computed array of text is refused, as in PostgreSQL.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan`.
