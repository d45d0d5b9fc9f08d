# A resize waited up to 15 minutes for the leaders of slow nodes

**Found** at 400 nodes, directly after a pass. `cluster remove-node 399` had removed the node after 15 s, but still printed "0 replicas to copy, 52 groups to settle" when we ended it after 200 s. `add-node --wait` shares that wait.

**Cause.** A node that was slow in a job hands over its leaders for 15 minutes. The progress counted each group that its preferred node does not lead, unless that node was draining, and the controller did not know of the other verdict. 26 nodes led nothing, and each is the preferred node of two shards.

**Fix.** A node's status says whether it yields its leaders, and the progress does not wait for those. Releases before 0.3.1 ignore the field. We did not reuse `is_draining`, because such a node gets no replicas, and a merely slow one should.

**Test.** `SlowdownTest.resizeDoesNotWaitForTheLeadersOfSlowNodes`.
