# One row in a new date format let the next feed duplicate the table

**Found by** the tester of the date key check.

**Symptom.** After a feed had added `12/31/26` to 364 days like `01/31/2026`, a full feed in its format left 729 rows,
with only a notice. `22.2.26` duplicated `22.02.26` in one step.

**Cause.** Any number of possible matches was accepted once one stored cell had the input's layout.

**Fix.** A match in a column with both layouts is accepted only if the column's field order contradicts it. A bound on the
number of conflicts was rejected: each accepted feed would raise it for the next.

**Test.** `KeySpellingTest.refusesAnotherSpelling`.
