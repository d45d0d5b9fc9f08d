# A lost machine stopped a merge, and a silent node delayed a snapshot

**Found by** independent tests of 0.3.0 at 400 nodes. A machine that was down for 40 s stopped the merge for 99 s, and a pass's snapshot took 33 s while one node did not answer.

**Causes**, from the code and the simulator:

- The delegates of a batch of shards were consecutive nodes, which share a machine, and each silent one doubled the timeout: 3, 6, 12, 24 and 48 s. That applies to every step of every operation.
- Each call of a load to a silent node took 30 s. Those of a node's blocks also filled its window of 1 MiB, and so stopped its blocks for all other nodes.
- A load waited up to 2 minutes for each node's part of the input, also if any node could generate it.
- The loads then [committed one by one](concurrent-loads-commit-one-by-one.md).

**Fix.** `NodeLossDetector` ends these calls if the node does not answer a probe, and all of its shards have other leaders. A [third condition](slow-connections-repeat-loads.md) followed. The second keeps
a broken link from ending calls that a relay can carry. The second delegate is on another host. The coordinator stands in only if both are lost, or after four failures.
At first it did so after two, and for later steps too. On 400 busy nodes, the second delegate then timed out 43 times in one run, and each timeout moved a batch's calls to the controller's leader. Another node reads the part of a lost one if the source is relocatable.

**Not chosen.** A TCP probe misses a paused process, and fails on a link that has a relay. The controller's view of the nodes takes 6.5 s at this size, and is missing when its leader is on the lost machine.

**What remains.** The files of `load --on-nodes` exist only on their machine, so such a load still waits for it, for up to 2 minutes. Only the benchmark's sources are relocatable.

**Cost.** One probe per 1.5 s for each node that has open calls and has answered none.

**Test.** `MachineLossInMergeTest` cuts off four of 20 nodes at the steps of four loads, with and without the controller's leader. Before the fix, the loads failed in 10 of its first 11 cases.
