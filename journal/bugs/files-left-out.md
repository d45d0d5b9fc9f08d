# Loads left out files silently or for a false reason

**Found by** the tester of the file connectors.

**Symptom.** `--on-nodes` printed no notices. A file with an undecodable name was "skipped, because it is empty".
Parquet parts without an extension, and dangling links to parts, were skipped.

**Cause.** The nodes had no way to return notices. `File.length` goes through a lossy string and returns 0 for a missing
file. Only the extension selected files, and `Files.isRegularFile` is false after any error.

**Fix.** The listings carry the notices. An undecodable name or an unreadable part is an error. The launcher asks
`locale` whether the locale is installed, which costs one process per command. A file without an extension is read if it
has Parquet's magic number; `_metadata` and `a.parquet.tmp` have that number too and stay skipped.

**Test.** `FeedProcessTest.printsTheNoticesOfTheNodesOnce`; `InputFilesTest.readsParquetPartsWithoutAnExtension`,
`refusesAFileNameThatTheLocaleCannotDecode` and `refusesADanglingLinkToAPart`; `LauncherProcessTest.nonAsciiArgumentWorksIfTheLocaleIsNotInstalled`.
