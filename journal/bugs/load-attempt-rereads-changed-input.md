# A repeated load attempt read a changed input for some shards

**Found by** the tester of the file connectors, by reading.

**Symptom.** After a node failure, the next attempt reads the files again for the shards that have not staged. Nothing
compared them with those of the first attempt, and each node listed its directory anew.

**Cause.** No state tied an attempt to the versions that the load began with.

**Fix.** All attempts use the one listing with its file versions; see bugs/load-mixes-file-versions.md and
bugs/on-nodes-listings-differ.md.

**Test.** `NodeFilesTest.repeatedAttemptRefusesAChangedFile`,
`InputFilesTest.refusesAFileThatIsReplacedBetweenTwoReads`.
