# A group stays unavailable after a second fault (open)

**Found by** the developers. Both cases repeat in the simulator.

In each, two of a shard's three replicas have failed, so no promise covers its availability.

**A second voter dies during a rebuild.** Of the voters A, B and C, first C dies and then B. L is the substitute.

- *Before C's removal has committed*, no protocol can go on. A is in the same state if B and C were only cut off from all other nodes,
  and have acknowledged a write.
- *After it*, A has every write, but A and L cannot know that. A protocol that survives the death of either remaining voter lets B and L
  acknowledge a write while A is paused. Then let B die, restart L with an empty disk, and resume A. Both are in the state of the test,
  and would go on without that write, although only one disk was lost.

The second argument assumes that no other group records which voter goes on. It leaves two ways to shorten the exposure. Neither was
built, because both recover only the time of the copy, and none of the 60 s before it:

| Option | Price |
|---|---|
| The controller chooses the surviving voter | A member change outside Raft, which every start must then read from the controller. The controller's own group cannot use it. |
| Promote L as soon as it runs, before it has the data | Every restart during the copy needs L's report too. |

[stale-disks.md](stale-disks.md) shows why B must store the promotion.

**Two replicas are damaged.** If neither log is readable, the third replica is in the same state whether or not those two have acknowledged
a write without it. Serving from it could silently lose that write. If a log is readable and the third covers it, the group recovers by itself.

A log also counts as unreadable if only its `metadata` is corrupt, as in the test, and the argument does not cover that case: the entries
could be salvaged. But both replicas have then forgotten their term and vote. They may have formed a term that the third never saw, and
reusing it lets a delayed append conflict with another entry of the same term and position. That rules out reusing the third replica's
term, but does not prove that no safe recovery exists. One would need a bound on the forgotten terms from outside those files, such as a second copy of
the metadata, or a new generation of the group from the controller. Both change the recovery protocol, and neither has been tried.

**Tests.** `SecondFaultTest.secondVoterDiesBeforeTheSubstituteIsPromoted` and `twoReplicasHaveUnreadableLogs` are expected to fail.
