# On 400 busy nodes, loads lost blocks and took slow nodes for lost

**Found by** a run on 400 nodes after the fixes for [lost machines](merge-waits-for-lost-machine.md), without any fault.

**Symptom.** The merge had not ended after four minutes. Shards reported 12,400 times that they had received too few rows, up to two thirds too few, so the loads read their inputs again.
The eight live nodes of one slow machine also counted as lost. No load committed with missing rows.

**Causes.**

- A slow node hands over its leaders, so `NodeLossDetector` saw a late bulk thread as a loss. That was a mistake of the fix.
- A sender gave up a block if a call failed after more than a second, and a connection is closed after 10 s of silence. The first merge opens 160,000 bulk connections, whose threads were
  logged as over a second late 4,800 times. That slow handshakes lost the blocks is an inference, because the senders did not log their failures. They do now. 0.3.0 has the same rule,
  so it may be why its loads [committed one by one](concurrent-loads-commit-one-by-one.md) on the first two nights.

**Wrong guess.** That the takeovers had made the counts wrong. They concerned 8 parts of 400, and a shard ignores a block that it has.

**Fix.** A node is lost only if its port does not answer either, or its interactive thread is silent for 6 s. `LeaderCalls` repeats a call whose connection has failed for up to 2 minutes,
unless the node is lost. The handshake of a bulk connection got 35 s if the node's machine answers, which [was not enough](handshakes-collapse-merge.md).

**Cost.** A paused process is lost after about 9 s. In the simulator, four loads ended 6.8 to 12.6 s after the loss of a machine, over six steps and four seeds.

**Tests.** `NodeLossDetectorTest` and `ConcurrentLoadTest.blocksThatTimeOutOnLiveNodesAreSentAgainWithoutAnotherRead`.
