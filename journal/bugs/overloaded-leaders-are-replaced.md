# Overloaded leaders were replaced, and the controller kept moving

**Found by** independent tests of 0.3.0 on 400 nodes: shards lost their leaders minutes after the last fault. When we repeated that run, the controller had 16 leaders in 11 minutes, and
replicas fenced silent nodes 800 times.

**Causes.** A node whose network thread was 1.8 s late lost its leaderships, and after two pings of 800 ms its peers fenced it, which stops their Raft messages. The controller's leadership then returned
to its first node within seconds, also during a pass, although that node's machine had 50% steal time. Each new leader needs a TLS handshake with every node. It gave the running workers 2 s to answer,
and otherwise began another attempt ("the last attempt has no workers").

**Fix.** A node measures how late its network thread is (`StallMonitor`), and says in its Raft messages whether it is overloaded. Its peers then wait 8 s longer, as long as its machine accepts connections.
The controller keeps its leader while an operation is open, and does not return to an overloaded member. A new coordinator repeats its search for workers while most calls time out.

**Cost.** A process that freezes while it is overloaded is replaced after about 10 s instead of 2 s. A lost machine or an ended process takes as long as before. Each network thread wakes four times per second.

**Tests.** `StallTest` (the four tests with "overloaded"), `StallMonitorTest`, and in `BusyNodeTest` `overloadedNodeIsNotFenced`, `controllerKeepsItsNewLeaderDuringThePass` and `newCoordinatorFindsWorkersThatAnswerLate`.
