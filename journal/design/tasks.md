# Lookups without rounds, stolen tasks, and replay

## Problem

Every worker ran one program in lockstep. On 64 machines the nightly pass took 52.9 s in 196 rounds, although the median node was busy for
12.2 s: each round waits for its slowest machine. About two thirds of the rounds only looked up summaries that do not change during an iteration.
A lost machine discards the attempt.

Two designs were built far enough to compare them.

| | Movable tasks | Replay of virtual workers |
|---|---|---|
| Idea | A worker calls single peers, and idle workers take tasks that carry their inputs | Several workers per node log their messages. Another replica repeats a lost or late one |
| Removes barriers | Those of the lookups | None |
| Moves | Only work that is cheaper to ship than to do | Every phase of every job |
| Needs | A codec for each kind of task | The same bytes from every replica |
| State | In use for lookups and the unambiguous repairs | A prototype in `410a23c4`, removed by the next commit of the exchange |

## Replay

[logical-workers.md](logical-workers.md) has since built this design.

`ReplayPrototype` logged a full pass over 2 million `insurer` rows in one process, and ran worker 0 again on its received messages. The figures are the
last of two to four runs per line, on a shared machine.

| Workers | CPU-seconds of the pass | Logs of all workers | CPU-seconds of one replay | Rounds of 118 to 120 whose bytes differ | The same, on other segment boundaries |
|--:|--:|--:|--:|--:|--:|
| 4 | 7.0 | 49 MB | 1.8 | 8 | 14 |
| 8 | 7.5 | 59 MB | 0.8 | 7 | 12 |
| 16 | 12.2 | 77 MB | 0.9 | 2 | 6 |
| 32 | 15.1 | 105 MB | 0.5 | 4 | 6 |

- A replay costs what the worker did, and logs are small. With four workers per node, spread over its four neighbors, a loss would add about a quarter
  of the busy time at any moment (an estimate). **Only this design can meet the goal of 25% for a slow or lost node.**
- Four workers per node cost 74% more CPU at this size, because each builds the statistics and has its own tables.
- **A replay is not exact even on the same files.** The index's entries, one round of the count and the lookups differ, probably in the order of parallel
  work. On other segments the plan's row counts and dictionary sizes differ too, from the first round. Replicas compact independently, and the
  retained index of a worker exists on one node only.

So replay needs equal segments on all replicas, a replicated index and ordered parallel steps first. Direct lookups and stealing would also have to
stay outside its logs; both can, because they change no count.

## Direct lookups

`PeerRequests` belong to the interval between two rounds. A worker answers them on a background task, also while it waits in the round that
ends the interval, so that round is the only barrier and detects termination.

| Question | Chosen | Not built, and why |
|---|---|---|
| Path | The requester calls the owner, and passes the owner's messages on to the holder. The counters' handlers are reused, and every call can be repeated | Owner to holder to requester saves a message, but needs acknowledgements and a test that nothing is in flight |
| Many keys on a large cluster | A batch that would call over 64 workers takes rounds, which bundle messages. The choice is local | Always direct: at 0.7 ms per call between machines ([exchange.md](exchange.md)), a batch on 400 nodes takes an estimated 0.56 CPU-seconds |
| A broadcast, a message beyond a round's size, a route's first use | Only that search waits for rounds | |
| Loading a looked-up group, which saves the next count two rounds | The holder keeps the owner's request, and sends the tuple in the count's first round | |

Rounds of a full pass on three workers in one process. The digests of the rewrite logs were equal.

| Tables | Before | After |
|---|--:|--:|
| `insurer`, 100,000 rows | 74 | 45 |
| `insurer` with 20% dirty rows | 97 | 52 |
| `random`, mean of 8 seeds | 85 | 54 |
| Chains of 8 to 20 rules, mean of 4 seeds | 178 | 69 |

The limit of 64 rests on the message costs alone. `bench --tuning max-direct-call-count=0|16|64|256|1024` compares others on separate machines.

## Stealing

A task is 256 minority rows. It carries their cells under rules, their histories and their groups' summaries. The thief builds a table of only
those rows and runs the same code on it. A worker asks its three successors, so nobody schedules the job, and a repeated request gets the same tasks.
`bench --tuning victim-count=0` turns it off.

| CPU microseconds per row of a nightly pass, on a busy machine | |
|---|--:|
| Running its first search | 44 to 64 |
| Encoding it, with a `Value` for each cell | 26 to 44 |
| Encoding it with `RowCursor`, as now | 12 to 15 |
| Taking back its result | 0.7 to 0.9 |

A node at a quarter of its speed gave away 26 of its 40 tasks.

Dry runs of an indexed pass over 4 million rows, on four local nodes of one core, in six alternating runs. The load average was 60 to 107 on 32 cores,
so **only the rounds are exact**. Stealing still had the slower encoder. The slow node was stopped for 15 of every 20 ms.

| | Rounds | Inference in seconds: median (range) | With one slow node |
|---|--:|--:|--:|
| Lookups in rounds | 93 | 1.41 (0.97 to 2.12) | 5.53 (3.45 to 6.17) |
| Direct lookups | 55 | 1.30 (1.00 to 2.04) | 5.02 (3.25 to 5.97) |
| And stealing | 55 | 1.44 (0.96 to 3.06) | 4.20 (3.36 to 5.17) |

The whole pass took a median of 2.1 s with equal nodes before these changes, and 5.9 s with the slow node after them. **The goal of 25% is not met,
and stealing cannot meet it:** the stealable step is about a third of a node's busy time, and shipping a row costs a quarter of running it. The
difference, the count, the lookups' answers and the patch stay where the rows and keys are.

## Wrong guesses

- Only searches that wait for lookups seemed worth stealing. After their first step they are a tenth of a node's busy time, and all unread rows a third.
- Hedging a late thief gains nothing here: the phase's last round waits for that worker anyway.
- The first size estimate of a task counted four copies of each column's longest cell, so no `insurer` task fit a request and nothing was stolen.

## On 64 machines

Dry runs of the nightly pass over 640 million rows at `e39ed568`, with 128 workers on busy hosts. Each setting ran twice.

| Setting | Seconds | Rows stolen, of 6.4 million |
|---|---|--:|
| Default: lookups in rounds beyond 64 workers | 31.9, 30.6 | About 400,000 |
| Direct lookups | 28.1, 26.7 | About 100,000 |
| No stealing. Both runs also [replayed a slow node](logical-workers.md#wrong-guesses), so they do not compare | 40 to 44 | |

The median worker ran its own tasks for 1.7 to 2.2 s and the slowest for 4.7 to 5.0 s, despite its thieves. On eight equal nodes, in contrast, stealing nearly doubled the inference's bytes and
probably gained nothing. These changes follow from that, and **none has been measured on separate machines**:

- Lookups are direct up to 256 workers.
- A worker steals before its own lookups. Those wait for the slow nodes, which explains the few stolen rows of the second line.
- It asks seven workers that are spread over the cluster. Slow nodes often had adjacent indexes, so successors were poor thieves.
- A worker gives tasks away only if it has half of them, or 250 ms of work, left.

[fewer-barriers.md](fewer-barriers.md) has the run on 400 machines, and the rule for direct lookups beyond 256 workers.

## Stealing had stopped again

In the nightly pass on 64 machines at `02d6793b`, nothing was stolen, although one node ran its tasks for 4.6 s after the others had finished theirs. A task's size came from the storage's bound on a cell's
length, which is that of a whole block of the dictionary, times eight if it is compressed. When a request was limited to 96 MiB for seven victims, no task fit any more. The tests had narrow rows or an exact bound.

A victim now encodes the last tasks up to the limit, and takes those that fit and that it has not started meanwhile. It also judges its speed by the tasks that it has run during the retraction check: the
thieves ask at once after that, when it used to have no measurement.

Four local nodes with 4 million rows, one of them stopped for 30 of every 39 ms, in alternating dry runs without moves:

| The slow node's tasks | Rows run there | Seconds |
|---|--:|---|
| `victim-count=0` | 10,111 | 1.47, 1.22, 1.27, 0.90 |
| Default | 4,352 to 4,864 | 0.99, 1.10, 0.86, 1.09 |

**The gain is about a sixth, not the expected three quarters.** The searches have become cheaper, and shipping a row reads all of its rule columns, so it now costs over half as much as running it.
With stolen tasks, the rewrite logs of nightly passes over `insurer`, `claims`, `logistics` and `random` tables on those nodes equalled the logs without.

**On [64 machines](../measurements/second-night-on-64-machines.md#the-switches) it gained nothing, and stealing was deleted.** There a shipped row is also compressed and sent, and cost as much as its search.
`12963771` has the task queue, the codecs and their tests. The figures above for stealing describe that code.

## Rounds for the first batches

The first use of a route and each broadcast need rounds. Searches that wait for those start only after the direct lookups of all others, so the first vote runs two chains of calls: 2.6 and 1.0 s on 64 machines.
Taking rounds for the large first batches was meant to make that one chain. On eight local workers, it halved the calls from 40 to 17 and doubled the rounds from 8 to 16, because the second batch opens routes too. It was not kept.

[lookup-rounds.md](lookup-rounds.md) has since lowered the limit of direct lookups to 32 workers.
