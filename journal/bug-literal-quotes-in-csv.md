# Literal quotes merge rows of a comma or semicolon file (open)

**Found by** the tester of files and loads.

**Symptom.** The rows between a field that starts with a quote and one that ends with a quote become one cell, without a
message.

**Cause.** Such a file is valid RFC 4180, and equals the export of a cell that holds CSV text.

**Fix.** None, because a refusal would also apply to valid files. `--quote none` reads the rows.

**Test.** `FeedProcessTest.literalQuotesInCsvMergeNoRows`, an expected failure.
