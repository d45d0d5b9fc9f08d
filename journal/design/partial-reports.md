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

The arguments are the first four columns and the rules. The two counterexamples below are the output of `4 3 3 1 CRASH_VECTORS`, in 10 s, and of
`5 4 2 2 CRASH_VECTORS BIND_VOTES`, in 100 s. `RestartModelTest` checks the first.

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

## A design without incarnations

Both counterexamples need a forgotten vote or request in a term that no reporter has seen. So bound the terms instead:

- `BOUND_TERMS`: a replica starts term t + 1 only once a majority has stored term t. If M is the highest reported term, the restarted replica can then have reached only M + 1.
- `RAISE_TERMS`: it has the reporters store M, and then M + 1, and takes their logs only in that last round. No earlier leader can then complete a quorum with a
  forgotten acknowledgement. It does not vote in M + 1.

| Replicas | Reports | Terms | Losses | Rules | States | Result |
|--:|--:|--:|--:|---|--:|---|
| 5 | 4 | 2 | 1 | `RAISE_TERMS` | 1,224,631 | Two leaders of one term, in 19 steps |
| 5 | 4 | 2 | 1 | `BOUND_TERMS` | 875,900 | Unsafe, in 12 steps |
| 5 | 3 | 2 | 1 | Both | 2,549,776 | Unsafe, in 18 steps |
| 4 | 3 | 3 | 1 | Both | 5,186,364 | Safe |
| 4 | 3 | 3 | 2 | Both | 23,498,252 | Safe |
| 5 | 4 | 2 | 1 | Both | 3,756,222 | Safe |
| 5 | 4 | 2 | 2 | Both | 15,085,438 | Safe |
| 6 | 4 | 2 | 1 | Both | 9,521,481 | Safe |
| 5 | 4 | 3 | 1 | Both | | Not finished in 400 s |

It needs no incarnation numbers, no vectors in messages, and no leader takes back an acknowledgement, so it is the better starting point.

## Decision

Neither design is built, because neither is small:

- The model leaves out member changes, for which R and the bound on terms must hold in every member list that may be current. It also leaves out old copies other than empty ones, logs of
  several entries, and fences.
- Every place that raises a term must obey the bound: MicroRaft's repeated election and its leadership transfer, and the guard's resume term. Stored data does not satisfy it before one start with all reports.
- Four reports of five end only the wait after a power loss with one dead member. With a zone down, three of five members run, and three reports are unsafe. That needs a controller of six.

[`cluster declare-lost`](permanent-loss.md) ends both waits with one command. Extend the model by member changes before building.
