# A restart beside a node with a hung disk stopped their common groups

**Found by** the tester of histories.

**Symptom.** One node's disk hung, and another node restarted 20 s later, before the rebuild. Their common shards and
the controller had no leader while the disk hung, so the rebuild never started. No data was lost.

**Cause.** The node answers pings from memory, so no peer fences it. The report that the restarted replica needs was computed on
the group's executor, which the disk blocks. A full or failed disk also withheld the report if the probe carried a new placement.

**Fix.** `LogStore` publishes its log end and member lists with every change. While the disk or the executor is blocked, the network
thread answers a starting replica from those. A placement that cannot be stored does not prevent that answer.

**Safety.** A report must bound the votes and acknowledgements that the two replicas have exchanged. A term and an entry are published
before any message carries them, so the bound also holds in the middle of an action, and for what the hung leader commits later with an
old acknowledgement. The guard never relied on the reporter storing the placement, because a replica with an old disk offers an old one.

| Option | Result |
|---|---|
| Refuse pings while the disk hangs, so that peers fence the node | Not built. It misses a restart in the first 14 s, and every crash in a cluster of three nodes. |
| Report the whole log | The group still waited. A hung leader has entries that it has not sent, so no other log was complete. |
| Report a leader's log up to the last entry that it has sent | Chosen. No replica can have acknowledged the later ones. |

**What waits.** If the hung node has exchanged an entry that neither other voter has, the group waits for it. The restarted replica
may have acknowledged that entry and lost it with an old disk, as in [a restart before the fence](restart-before-fence.md).

**Cost.** One small object per appended batch, and one per sent batch.

**Tests.** `FenceTest.groupRecoversFromARestartBesideAHungDisk` and `HungDiskTest`.
