# Busy nodes counted as lost

**Found by** independent tests of 0.3.0 on 400 nodes. Without a fault, a first pass lost 33 live nodes within 5 s ("did not answer job.poll within 1500 ms"). Their neighbors took
over their workers and exceeded the memory budget. 40 local nodes on four cores repeat it under `HistoryMain`: 31 were lost within 8 s.

**Causes.**

- A worker was lost after 8 s without a response, whatever the other workers, its heartbeats and its kernel showed.
- No poll had more than 3 s, and a later response was discarded. A node that always took 4 s therefore never answered.
- A handshake that a busy node had not completed failed with `UNAVAILABLE`, which counted as a refused connection.
- A neighbor whose own network thread was late reported "its machine does not answer".
- The controller counted its own stalls as the silence of all nodes.

The opposite mistake was there too. A worker's neighbors were the adjacent node ids, which share its machine. So the loss of a machine with eight nodes took 8 s to notice, and not 1.75 s.

**Fix.** `ClusterDelays` derives the timeout from the other workers' delays, between 8 and 32 s, for a node whose machine answers. See [the design](../design/overload-and-failure-detection.md).
Neighbors are on other machines.

**Cost.** Three or more processes that freeze together, or one in a cluster that answers late, are lost after up to 32 s. A worker without a coordinator ends after 32 to 64 s instead of 20 to 40 s.

**Tests.** `BusyNodeTest`, `NeighborMonitorTest`, `NodeLivenessTest.timeWithoutAnyHeartbeatIsNoNodesSilence`.
