# Literal quotes merged rows of a comma or semicolon file without a message

**Found by** the tester of files and loads.

**Symptom.** The rows between a field that starts with a quote and one that ends with a quote became one cell.

**Cause.** Only files with tabs or bars were checked.

**Fix.** Every file is checked. Such a file is valid RFC 4180, and has the same bytes as the export of a cell that holds
CSV text, so no reader can refuse one and load the other. It is read as one cell, and a notice names the line and
`--quote none`. The earlier expected failure demanded a refusal, and was changed for that reason. The cost is one more
scan of each quoted field, which was not measured.

**Test.** `FeedProcessTest.namesAQuotedCsvFieldThatCouldBeSeveralRows`.
