# A restart beside a node with a hung disk stops their common groups (open)

**Found by** the tester of histories.

**Symptom.** One node's disk hung, and another node restarted 20 s later, before the rebuild. Their common shards and
the controller had no leader while the disk hung, so the rebuild never started. No data was lost.

**Cause.** The node answers pings and requests for fence tickets from memory, so no peer fences it. The report that the
restarted replica needs is computed on the group's executor, which the disk blocks.

**Not fixed.** Refusing both requests while the disk hangs would shorten the window but not close it. It also changes
which nodes can hold a fence, and fences protect acknowledged writes from an old disk. It was not tried, and has not
been shown to be safe.

**Test.** `FenceTest.groupRecoversFromARestartBesideAHungDisk`, an expected failure.
