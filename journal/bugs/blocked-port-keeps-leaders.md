# A node whose port was blocked kept its leaderships

**Found by** the tester of the cluster's fixes, also in 0.3.0. With a firewall that dropped all packets to one node's port, its shards, or the controller, served nobody until the rule was removed.

**Cause.** Appends are calls on the leader's own connections, so it kept its majority. Its followers took those calls as proof that it worked, and never called it. A pass also kept
giving the node a worker, because its heartbeats arrived.

**Fix.** A node pings a peer from which it gets calls but no responses, and says in its Raft messages if those pings keep failing. A leader steps down if a majority of its voters say so. It cannot win
another election, because votes arrive at its port. A job calls a node that an earlier one has lost, before it gives it a worker again.

**Cost.** None for peers that answer appends. Otherwise one ping per 0.9 s.

**Test.** `BlockedPortTest`.
