# Restarting without the reports of all voters

## Problem

A restarted replica cannot tell whether its disk is an old copy, so it waits for the reports of all other voters. After a power loss, one dead member of the
controller therefore stops every shard until an operator acts.

## The proposal

Resume after R = N - majority + 2 reports, including the replica's own: 4 of 5, or 4 of 6. Against responses that are still in flight, use crash vectors: a
reporter stores the restarted replica's new incarnation before it answers, and attaches its vector to each vote and acknowledgement. No quorum counts a
response that another one's vector supersedes.

## The model

`RestartModel` explores Raft with one entry and two candidates breadth-first, by 64-bit fingerprints. Messages are delayed without limit. A disk is lost
entirely, and the next one only after that replica has caught up. It checks that no term has two leaders, and that each later leader has the committed entry.

    java -Xmx7g -cp 'distribution/target/lib/*:testkit/target/classes' dev.fdrepair.testkit.model.RestartModel 5 4 3 1 CRASH_VECTORS

| Replicas | Reports | Terms | Losses | Rules | States | Result |
|--:|--:|--:|--:|---|--:|---|
| 3 | 3 | 4 | 2 | Today's | 37,720,294 | Safe |
| 5 | 4 | 2 | 1 | None | 248,905 | Two leaders of one term, in 12 steps |
| 5 | 4 | 2 | 1 | Crash vectors | 1,635,288 | Safe |
| 4 | 3 | 3 | 1 | Crash vectors | 1,210,828 | **A committed entry is lost, in 17 steps** |
| 5 | 4 | 3 | 1 | Crash vectors | 15,954,485 | **The same, in 18 steps** |
| 4 | 3 | 3 | 1 | And bound votes | 2,184,853 | Safe |
| 5 | 4 | 2 | 2 | And bound votes | 13,455,319 | **Two leaders of one term, in 17 steps** |
| 5 | 4 | 2 | 2 | And recovered vectors | 42,752,735 | Safe |
| 5 | 4 | 3 | 1 | Crash vectors and bound votes | 44,534,936 | Safe |
| 6 | 4 | 2 | 1 | The same | 4,702,445 | Safe |

## Two new counterexamples

**Votes for a forgotten log.** With five replicas:

1. A leads term 1, and only B accepts its entry.
2. B campaigns in term 2 and in term 3. Its requests, which show that entry, are delayed.
3. B loses its disk. C, D and E report term 1 or less and no entry, so B resumes in term 2 with an empty log.
4. B campaigns in term 3 again. C grants the new request.
5. D accepts A's entry, and then grants B's old request, because that shows the same entry. B leads term 3 without the entry.
6. E accepts the entry, and A commits it with D and E.

Crash vectors do not help, because no response is from a superseded incarnation: the request is. Today's rule is safe, because A must report too. The remedy is
that a vote names the incarnation which requested it, and counts only for that one.

**A reporter that forgets.** B votes for A, loses its disk, and tells C, D and E its new incarnation. C later loses its own disk, and with it that
vector. C then votes for A without superseding B's old vote, so A wins, and so does B in the same term. The remedy is that a restarted replica takes over the reporters' vectors.

## Decision

The proposal is not built. With both remedies the model finds nothing within the bounds above, but it leaves out what is hardest in the real guard:

- Member changes. R must hold for every member list that may be current.
- Choosing a new incarnation. The model takes it as given; an old disk has forgotten the last one, so this needs a round of its own.
- Old copies other than empty ones, logs of several entries, and fences, which should not be combined with it in one group.
- A leader must take back an acknowledgement that it has already counted, which means changing MicroRaft's match indexes and vote tallies.

Extend the model by the first two before building. The planned [`cluster declare-lost`](permanent-loss.md) would end the wait with one command.
