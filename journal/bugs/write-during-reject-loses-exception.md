# A write of the old value during `reject` lost the exception

The tester of reviews wrote the rejected cells' old values between a reject's marker and its commit. Of 300 cells, 5 got no
exception, and the next pass rewrote them again.

**Cause.** `MergedRow.marksUnchangedCell` took the write for a change, because it replaced the pass's value in storage. The reject
is ordered before it, so it only repeats the restored value.

**Fix.** A restoration sets its mark if the cell has the restored value. A changed determinant or a reinserted row still ends it.

**Test.** `ReviewTest.upsertOfTheStoredValuesDuringARejectKeepsTheException`, whose case of a committed pass failed without the fix.
