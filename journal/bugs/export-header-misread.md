# The header of a CSV export was misread

**Found by** the tester of the file connectors.

**Symptom.** A column name with a trailing space was trimmed, so the export did not fit its own table. A name with `;`
or `|` made that the delimiter.

**Cause.** The reader trimmed all names, and the writer quoted only for its own delimiter.

**Fix.** The writer quotes such names. The reader keeps quoted spaces, unless the header quotes every name as R does. A
load also matches names without their surrounding spaces, so earlier exports fit their tables.

**Test.** `CsvRoundTripTest.readsTheNamesAndRowsThatWereWritten`.
