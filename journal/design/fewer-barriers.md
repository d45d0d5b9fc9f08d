# Fewer barriers, and work during the waits

## Problem

At `c36c8b99`, the nightly pass over 4 billion rows took 88 s on 400 two-core machines, in 179 rounds. It is a single run, with the [trace](tracing.md).
The median node was busy for 14 s. Two machines were slow throughout, which is a matter of [placement](logical-workers.md). But barriers cost more than those:

| Nodes ignored, the slowest first | 0 | 4 | 16 | 100 |
|---|--:|--:|--:|--:|
| Sum of each round's longest busy time, seconds | 71 | 50 | 42 | 32 |

The 21st slowest node was busy for 20 s in all. The last node of a large round had usually lost half of its CPU time to other guests for a second or two,
and was another node each time. A round without work took 60 to 100 ms, against 15 ms on 64 machines, because one of 400 is always descheduled.

| Step, without the ten slowest nodes and without transfers | Rounds | Sum of the medians, s | Sum of the maxima, s |
|---|--:|--:|--:|
| Open and plan | 7 | 0.9 | 2.2 |
| First count | 6 | 2.7 | 7.2 |
| Statistics | 4 | 0.5 | 2.1 |
| Searches without a vote, and their lookups | 28 | 2.4 | 7.8 |
| Retraction check | 12 | 0.8 | 2.2 |
| Iteration 0 | 36 | 2.3 | 9.3 |
| Iterations 1 to 8 | 79 | 0.4 | 3.3 |
| Stage and recheck | 7 | 1.1 | 3.2 |

So a barrier costs about twice the work before it, plus 0.1 s. Only three things help: merging steps so that their delays do not add up, working during
the waits, and less work.

## Changes

Every change leaves the rewrite log identical. The last column has the rounds that it affects in the run above; **none has been measured on 400 machines.**

| Change | Its own effect | In that run |
|---|---|---|
| The retraction check covers all small majorities, and so precedes the searches. A worker runs those while it waits in its rounds | On four local nodes, 99% of the searches ran within the check's rounds | 5.4 s of rounds now overlap 9.8 s |
| All workers turn to direct lookups together, by the sum of the last batch's keys | | The last four batches of the unambiguous phase took 13 rounds and 2.2 s, because workers with few keys completed their searches while the others waited for a round |
| The votes travel in the last round of the lookups | One round per vote. With the next line, 99 → 96 rounds for 400,000 `insurer` rows | 8 rounds |
| The recheck trusts that a count precedes it, instead of running one | One round | 0.1 s |
| One reduction checks the index, finds the heavy keys and counts the tuples. Meanwhile a worker decodes its changed cells | Two rounds | Barriers of 2.1, 1.8 and 0.2 s become one, which overlaps part of the next |
| A worker verifies what it has read before the recheck's reduction | The last round's CPU time on four local nodes: 41 → 4 ms | Barriers of 3.1 and 2.8 s become one |
| The minority cells are read before the lookups of default keys | | Two steps share a barrier |
| A hub hands its role to the least busy member of its group | | The hubs were the last node of each group, because the probe gave all the same speed. In the first pass, three were among the 15 slowest nodes |
| An indexed pass opens no connections | | 935 socket writes per node |
| The commit does not wait for the release of the workers | | A call to every node |

A receiver now requests a lost message, where the sender used to ask about every message after 0.4 s of computation. That was already in the run above. It
spares a node up to 256 calls per large round.

## What failed

**Prefetching in the searches.** The lookups of the unambiguous phase take three rounds per batch, and the deepest search sets their number. A search named further
groups, whose counts stayed hidden until it requested them. The table has one worker's keys per batch, for 3 million `insurer` rows on two workers.

| Prefetched from the second batch on | Keys per batch | Rounds of the pass |
|---|---|--:|
| Nothing | 22,628, 12,960, 1,428, 771, 464, 205, 95, 51, 12 | 104 |
| The groups that the search has examined | 22,628, 13,077, 1,443, 1,060, 507, 280, 151, 56, 21 | 104 |
| Those of a search that does not stop at unknown groups | 22,628, 25,920, 789, 346, 394, 113, 16 | 97 |
| Those of each group whose values the row could adopt | 20,969, 22,510, 1,157, 380, 392, 118, 14 | 98 |

Two batches of nine are not worth twice the keys and a second search. The deep searches follow real chains.

## Not built

| Option | Estimate for 400 machines |
|---|---|
| Direct lookups for every batch | 1,600 to 3,200 calls per node and batch, at about 0.5 ms each |
| Calls that hubs or a grid combine | Combining needs a window of about 20 ms on each of six hops, which is as long as three rounds |
| Two lanes of groupings, of which one computes while the other is in a round | Under 2 s, for twice the rounds |
| Resolving the addresses of duplicates by direct calls. They are the third and fourth round of each late count, for a few messages | 1 s. The order of the selections would depend on timing, which a replay forbids |
| A broadcast lookup whose tuples go straight to the requester. Five of seven late searches had one | 0.5 s |
| Overruled edits in the support's first round | 0.5 s |
| Staging the patch during the late iterations, and again where they change it | 2 s. Some node must always stage again |

## Wrong guesses

- Single direct calls that took 1.2 s looked like lost packets on idle links. Their callers were 57 nodes apart: the thieves of one stalled node.
- Broadcast lookups seemed the cost that grows with the cluster. The nightly pass probed 2,200 keys in about 0.2 s per node. The first pass probed 66,000 in one batch.
- The steps of the controller seemed slow. The marker, the prepare step and three catalog commands took 0.17 s. The commit took 2.1 s, in which a slow
  node counted its superseded rewrites beside the compaction.

## What stands in the way of 12 s

The median node's own 14 s, and about 150 rounds at 60 ms or more. Barriers between the large steps of a count cannot go, because every owner needs every
holder's messages. Iterations 2 to 8 took 58 rounds and 4.9 s for about a thousand rows or fewer, and no iteration may be cut short.
