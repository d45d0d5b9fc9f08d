# A deposed controller leader released versions that clients still pinned

**Found by** the tester of the core.

**Symptom.** The controller's leader resumed from a pause of 35 s, and an open transaction then failed with `VERSION_EXPIRED`.

**Cause.** The clients had renewed their pins at the new leader. The old one found all of its pins expired, and told the shards before it learned that it was deposed.

**Fix.** After computing a retention, periodically or for an operation's decision, the leader has a majority confirm its leadership.

**Cost.** One round trip among the controller's members before the shards learn a decision.

**Test.** `ClientLifetimeTest.deposedLeaderThatResumesReleasesNoPinnedVersion`.
