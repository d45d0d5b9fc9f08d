# A fence that outlived a run with `--trust-disk` lost writes

**Found by** the author of the fence protocol, as a gap in its [argument](../design/restart-beside-dead-node.md). The testers of the core and
of the operator's tools showed the loss: 7 to 11 of 16 acknowledged inserts.

**Symptom.** A fences C, with the holders B and W. The holders become unreachable, C returns, and A restarts with `--trust-disk`.
A and C acknowledge writes. Later C is down, the holders are back, and A starts from an old disk without the option. The fence
replaces C's report, and A and B elect a leader that lacks the writes.

**Cause.** The run with the option knew nothing of its fence, and so talked to C before any holder had dropped it.

**Why the writes cannot be both acknowledged and kept.** At the last start only A's old disk, B and W are reachable. The disk can be
a copy from just before the run with the option, and B and W received nothing during that run. They are in the same state as after a plain
restart of A beside the dead C, in which the fence must be used. So either every restart beside a dead node waits, or that run
acknowledges nothing with C. The testers' reproduction requires such acknowledgements as its precondition, and cannot reach it any more.

**Options that were rejected, on paper.**
- Holders expire a fence that its owner stops checking, and the option waits that long. Safety would depend on clocks, and a reboot
  that outlasts the lease would become an outage.
- A refused connection counts as a dropped fence. A firewall refuses connections too.
- The run leaves a request to drop the fence in each holder's socket, or holders drop their fences after a pause of their own. Either passes a
  reproduction that pauses the holders, and loses the same writes if they are cut off instead.
- C, or any other reachable node, records that the fence is void. The last start would have to hear from that node. Of four nodes the run reaches
  only A and C, and the last start only A, B and W, so they share nothing but A's disk.
- The fence names the disk's inode or change time, so that a copy cannot use it. A snapshot of the block device keeps both.
- The run acknowledges only what a holder has too. That is the same wait.

**Fix.** The owner stores each fence in its metadata before a holder gets it, also one that it adopts. The option asserts that the
disk is current, so that run adopts the stored fences, and lifts them like any other. This replaces the requests to all possible holders.

**Cost.** Creating and lifting a fence each rewrite the metadata. With the option, a replica stays separated from a node that it had
fenced while no holder answers; `cluster status` names the holders. An empty node at a holder's address ends that.

**Test.** `FenceTest.startWithATrustedDiskKeepsItsFenceWhileNoHolderAnswers` runs the whole sequence.
