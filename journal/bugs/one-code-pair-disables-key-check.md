# One pair of codes let feeds duplicate a table

**Found by** the tester of the key check.

**Symptom.** The key is (store, day), with the stores `001` to `050` and `7`. Weekly `COPY` feeds with the stores `1` to
`50` doubled the table without a message.

**Cause.** The check counted pairs of rows, so `7` and `007` counted once per day. It looked only at the first
differing column, and `COPY` dropped its notices.

**Fix.** It also counts different pairs of cells, up to 1,024, and judges each differing column. `COPY` sends the notices.
Counting only cells was rejected: one stray row of store `7` would let a feed duplicate all rows of `007`.

**Test.** `KeySpellingTest.onePairOfCellsInManyRowsDoesNotJustifyOtherPairs` and
`pairInOneColumnDoesNotJustifyAnotherColumn`, `StatementsProcessTest.copyReportsAnAcceptedKeySpelling`.
