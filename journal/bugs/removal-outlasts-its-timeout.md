# `cluster remove-node` reported an unknown outcome at 400 nodes

**Found by** independent tests of 0.3.0, three times of three.

**Symptom.** The command exited with 3 after 30 s, although it removed the nodes.

**Cause.** `TargetPlanner` looks for a more separate node for each replica that shares a zone. With fewer than three zones, that is most replicas. It ranked
all nodes for each, and every comparison formatted and parsed addresses. The planner's tests at this size had three zones. One attempt of the client has 7.5 s, and each retry
started another plan beside the running ones.

**Fix.** Zones and hosts are compared as integers, and only the nodes that are more separate are ranked. `LeaderBalancer` skips the searches that cannot succeed. A retry of `add-node`,
`remove-node` or `maintenance` joins the running change.

Seconds for a plan, with eight nodes per host and without the optimizing compiler. They are single runs on two shared cores, and the plans were identical before and after.

| Nodes, zones | Remove one | Remove eight | Add eight |
|---|--:|--:|--:|
| 400, none | 8.9 to 0.8 | 7.1 to 0.3 | 7.8 to 0.3 |
| 400, three | 0.5 to 0.1 | 0.7 to 0.2 | 1.0 to 0.9 |
| 1,000, none | 45.5 to 1.0 | 37.9 to 1.1 | |
| 1,000, three | 2.6 to 0.5 | 2.6 to 0.6 | |

The plan of a maintenance took 0.03 s at most, also before.

**Cost.** None known. The planner is still quadratic in the number of nodes.

**Test.** `WaitingRequestTest.retryOfARemovalJoinsItsSlowPlanning`. No test limits the planner's time.
