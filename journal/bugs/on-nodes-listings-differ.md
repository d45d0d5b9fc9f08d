# `load --on-nodes` omitted an old file when a new one arrived

**Found by** the tester of the file connectors.

**Symptom.** With one node paused while a sixth feed arrived, one of five old files was never read.

**Cause.** Each node listed the directory when it began to read, and took an index range of its own listing.

**Fix.** The client first collects every node's listing with the new method `load.list_files`. `FileAssigner` gives each
split to one node, and sends that node the file list. A file that arrives later is not part of the load. If two nodes of
a host share some files but not all, the load fails and names one: taking the first node's list would omit a file that
only the second can see. The cost is one more round trip, a second reading of the headers, and the list in each poll.

**Test.** `NodeFilesTest.readsEachListedFileOnceAlthoughAnotherArrives` and
`refusesADirectoryThatChangesBetweenTwoListings`.
