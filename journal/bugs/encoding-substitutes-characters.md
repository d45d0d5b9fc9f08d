# `--encoding` wrote other characters

**Found by** the tester of the clients and files.

**Symptom.** Shift JIS turned the yen sign into a backslash, without an error.

**Cause.** Some encoders have one-way mappings, which they do not report.

**Fix.** For an encoding other than UTF, `CsvRowWriter` decodes each encoded cell, and refuses it if it differs.

**Test.** `CsvRoundTripTest.refusesACharacterThatTheEncodingWouldSubstitute`.
