# A parallel read returned internal bytes as an added column

**Found by** independent tests of 0.3.0.

**Symptom.** After `split_table`, a write and `ADD COLUMN`, the first new column was NULL in no row, and the second gave an `ArrayIndexOutOfBoundsException`.

**Cause.** A retained cut has a snapshot with the former schema, but the request's columns were checked against the current one.

**Fix.** `ViewReader` refuses a read with `ABORTED` if it names a column that the cut's rows lack. The other columns stay readable. Reopening the snapshot would have needed a copy of the store's manifest for each cut.

**Test.** `ReadConsistencyTest.cutRefusesOnlyTheColumnsThatItsRowsLack`.
