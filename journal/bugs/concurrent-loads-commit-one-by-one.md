# Thirty concurrent loads committed one by one

**Found by** independent tests of 0.3.0, on two nights of three at 400 nodes. The commits were 4 to 5 s apart, and the merge took 287 s instead of 126.

**Causes.** The logs of those nights do not say which of these applied. Each of them serializes the loads in the simulator.

| Cause | Before | Fix |
|---|---|---|
| A load with one failed shard could not share a commit, and read its input again under the lock. One change of a leader affects all loads | 8 commits for 8 loads | It repeats those shards without the lock. The nodes keep the uploaded shards in later attempts |
| A load that one node refused for its memory did all its work under the lock. The loads open their shards in a different order on each node, so most can be refused somewhere | 240 s for 14 loads of 30 s | If at least four other uploads hold the memory, it waits for them, with random delays |
| The members of a commit had 25 s in all, and an excluded one took the lock alone | 4 commits for 4 loads | A member has a lease, and 60 s after its predecessor. An excluded one uploads again and joins the next commit, twice |
| A commit included only the loads that were ready | 30 commits for 30 loads that end 4 s apart | The first load [waits for the others](../design/shared-commit.md#waiting-for-the-other-loads) |

**Cost.** A slow member delays the earlier ones for longer. The nodes keep uploads across attempts only from cluster version 9.

**Tests.** In the order of the table: `ConcurrentLoadTest.loadsShareCommitsIfANodeRestartsDuringTheirUploads`, `ConcurrentLoadTest.loadsThatExceedTheMemoryForUploadsWaitForTheOthers`,
`SharedCommitTest.slowMembersOfLiveClientsShareTheCommit` and `ConcurrentLoadTest.loadsWhoseUploadsEndSecondsApartShareOneCommit`.
