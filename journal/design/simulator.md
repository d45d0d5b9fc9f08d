# The cluster simulator

## Problem

The promises concern windows of a few milliseconds: between a marker and a commit, or between two
shards' commit entries. Real processes reach a given window rarely and never twice in the same way.

## Aiming the faults

An operation takes tens of simulated milliseconds, so a fault at a random time seldom interrupts one.
Each fault therefore waits for a random number of coordination requests.

That was not enough for P2. With the planted bug "answer while prepared" and message loss, 1 of 18 seeds
failed, and none of them on P2: loss delays the readers as much as the decisions. A fault that delays only
the coordinator's messages to the shards broke P2 with the first seed. It is now one of the regular faults.

## Planting bugs

| Option | Result |
|---|---|
| Switches in production code | Rejected: they would ship |
| Decorating `Disk` and `Transport` | Reaches the fsync, but no decision inside a shard |
| **Redirecting calls with the JDK's class-file API** | One line per bug. If a refactoring removes the call, the bug is not planted and the test fails |

The first "acknowledge before fsync" skipped every fsync of the Raft log. After a power loss the cluster
never recovered, and the test was stopped after ten minutes, so it showed nothing about P1. The bug now
skips only the fsync after a row write, and a scenario ends after six simulated minutes.

## What the seeds found

| Bug | Frequency | Fix |
|---|---|---|
| Acknowledged writes were lost: an old disk held a prefix of a log file under the name that a later snapshot gave to the sealed file | 1 of the first 150 | Active and sealed files have different names, and a restore checks that the entries are contiguous |
| The controller answered from a replayed state | 6 of about 8,000 | [controller-catalog.md](controller-catalog.md) |
| A shard was unreachable for ever: its leader was no longer in the placement, and an open operation prevented the handover that would have let the operation finish | 1 of the first 1,000 | A leader outside the placement hands over at once |
| Replicas never recovered after a rebuild | 6 of about 8,000 | Replaced and damaged replicas also find a leader outside the placement |

Rebuilds need an outage of a simulated minute, several times the length of a usual seed, so only about 3%
of the seeds have one. A temporary variant with a rebuild in every seed had five such failures in
fewer than 300 seeds.

## Cost

Summing the simulated disk's file sizes on every append took 8% of the time and was removed. The rest is
spread over Raft, protobuf and the event queue.
