# An empty gzip part failed the load of a directory

**Found by** the tester of the file connectors.

**Symptom.** An empty plain part was skipped, but a compressed one had "no header".

**Cause.** The test used the compressed length.

**Fix.** `InputPath.isBlank` reads the first decompressed bytes. It also accepts a lone byte order mark or line break.

**Test.** `InputFilesTest.skipsAnEmptyGzipPartWithANotice`.
