# `reject` exempted a cell in a group that its pass never saw

**Found by** the lead, with a tester's checker of recorded histories: two unexpected exceptions, and 18 skipped cells instead of 20.

**Symptom.** One pass changed a determinant from A to B. A second changed it to C, and rewrote its dependent. A load repeated A.
A reject of the second pass restored or marked the dependent, although that pass had seen the row only with B and C. No fault is needed.

**Cause.** A repeated load was no change [if the rejected pass had rewritten that determinant](reject-ignores-loaded-determinant.md),
whichever value it repeated.

**Fix.** The log has both values of such a determinant. Any other value is a change.

**Cost.** A reject looks up the row's log entries for each determinant of each cell. Not measured.

**Test.** `ReviewTest.repeatedDeterminantIsAChangeIfTheRejectedPassCorrectedAnotherValue`, which failed without the fix.
