# A group stays unavailable after a second fault (open)

**Found by** the developers. Both cases repeat in the simulator.

**A second voter dies during a rebuild.** Of the voters A, B and C, only A is left. B and C may have acknowledged a write without
it, and A cannot tell dead peers from a partition. [stale-disks.md](stale-disks.md) proves that the substitute cannot be promoted
without B. The group resumes when B's node runs again.

**Two replicas are damaged.** If neither log is readable, nothing shows whether those two acknowledged a write that the third lacks.
Serving from the third could silently lose it. If a log is readable and the third covers it, the group recovers by itself.

**Tests.** `SecondFaultTest.secondVoterDiesBeforeTheSubstituteIsPromoted` and `twoReplicasHaveUnreadableLogs` are expected to fail.
