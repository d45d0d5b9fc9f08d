# The build of a small global index saturated 400 nodes

**Found by** our own run of the history check on 400 nodes. All machines were saturated for 80 s at a time, while each went from 2,000 to 14,000 sockets, and small passes took 20 to 85 s instead of 5 s.

**Wrong guess.** We blamed the checker's SQL queries, each of which calls every node. But the run had only a few dozen. A local count by method showed 4,208 `globalIndex.readValues` among 64 shards.

**Cause.** Each part of a global index read every shard, however few rows the table had: 640,000 calls among 800 shards, over a new TLS connection for each pair of nodes and direction. A call that was
200 ms overdue probed for a leader on the interactive connection, which doubled the handshakes. One costs 4 ms of CPU time per end in a JVM that has just started, as much as 90 calls. A profile of
it showed no part worth tuning.

**Fix.** A new part asks the summarizer which shards have values for it. That asks all shards in rounds, and answers each part from a round that has begun after its request, because earlier writes were not announced to the part.
A bulk call waits 1.5 s before its first probe. After a restart of all nodes, the confirmation of the shard map uses the heartbeats' connections, and has 25 ms per node instead of 3 s.

**Cost.** A build has two more steps. A shard with over 65,536 rows is still read by every part, so a large index still needs a connection between all nodes. Before `finalize`, builds are as they were.

**Tests.** `GlobalIndexTest.buildReadsOnlyTheShardsThatHaveValuesForItsPart`, and `rebuiltPartHasTheWritesSinceTheFirstBuilds` for the order of the rounds.
