# A write with `RETURNING` committed and then reported an error

**Found by** independent tests of 0.3.0.

**Symptom.** After `ADD COLUMN`, pgjdbc's 12 increments gave 13. A `DELETE ... RETURNING *` over a cell with a NUL byte reported 22021 and deleted all rows. An error in a binary value left half of a row in the stream, and asyncpg waited forever.

**Cause.** The comparison with the prepared statement's description, and the encoding of the rows, both followed the commit. The writer removed an incomplete message only after one kind of exception.

**Fix.** The portal passes a `ResultCheck` down, which compares the columns and encodes every row before the commit. The writer removes an incomplete message after any failure. A changed result now has PostgreSQL's error, 0A000 with the routine `RevalidateCachedQuery`, instead of 26000, after which asyncpg had never prepared the statement again.

**Cost.** The rows of `RETURNING` are encoded twice.

**Test.** `StatementOutcomeProcessTest`: `preparedWriteAppliesOnceAfterItsResultHasGainedAColumn`, `writeWhoseResultCannotBeSentIsNotApplied` and `rowThatCannotBeEncodedLeavesNoPartOfAMessage`.
