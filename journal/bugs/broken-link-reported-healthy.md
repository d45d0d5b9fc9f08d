# Replicas behind a broken link stored nothing, and the cluster was `Ready`

**Found by** the tester of the core.

**Symptom.** The link between two of three nodes was broken. 45 s after a load, four of six shards had a replica without it, and `/health` was 200 everywhere.

**Cause.** Raft uses no relay. The third voter still hears the leader, so there is no election, and a follower without a leader stayed `ACTIVE`.

**Fix.** The status shows a replica that has had no leader for 5 s as catching up, with that reason. It still votes. Writes have two copies until the link works again.

**Test.** `NodeStatusTest.followerThatIsCutOffFromItsLeaderIsNotUp`.
