# Telling overload from failure

**Problem.** On 400 nodes with a quarter of a core each, every short timeout fired on live nodes, and each verdict added work: replays, elections, fences, handshakes and probes. Longer timeouts everywhere would
have given up the documented times for real faults: 1.75 s for a machine in a pass, 8 s for a paused process, and about 2 s for a shard's leader.

**What can be known.** A refused connection shows that a process has ended, and an unanswered TCP handshake that a machine is gone. Neither depends on the load of the JVM. That leaves one ambiguous case, a silent process on a
machine that answers. It is paused or starved, and only the history tells which is likelier.

| Option for that case | Outcome |
|---|---|
| A longer fixed timeout | Not built. It weakens the promise for every small cluster |
| Wait for as long as a replay would cost | Not built. A paused node would stall a long pass for a minute, on an idle cluster too |
| Learn from the peer's earlier late responses, in Raft | Not built. One pause would slow the failover from the next, and the first stall of a burst has no warning |
| **Jobs: follow the delays of the other workers, and count simultaneous silences** | Chosen. The coordinator sees all nodes, and its own stall makes all of them silent |
| **Raft: each node measures its own network thread, and tells its peers** | Chosen. A replica sees only two peers. Three late checks in 20 s are needed, so a pause alone changes nothing |

**Local runs.** `HistoryMain` for 120 s with TLS and without the optimizing compiler, on four cores that other programs also used. These are single runs, so only large differences count.

| Build | Nodes | Live nodes lost | Elections of shard leaders, with the first 64 or 80 | Requests in 2 minutes | Of those, leader probes |
|---|--:|--:|--:|--:|--:|
| 0.3.0 with the earlier fixes of 0.3.1 | 40 | 33 | 192 | | |
| With both rules, and retries that back off | 32 | 0 | 186 | 520,000 | 244,000 |
| And fewer leader probes | 32 | 0 | 80 | 304,000 | 30,000 |

The pass over 80,000 rows reached its timeout in the last two runs too, in one attempt: with eight nodes per core, its rounds took 0.5 to 2 s each.

With all fixes and four nodes per core, as on the 50 machines, 16 nodes committed two such repairs in 120 s. They lost no node and no attempt, and leader probes were 2% of the requests.

**On 400 nodes**, a first pass over 330 million rows then took one attempt and lost no node, although polls were up to 8.7 s late. It still took 483 s, on machines with 12 to 39% steal time. Replicas lost a silent leader
about 125 times, at least some of them during collections of 2 to 3 s. A node whose interactive thread is otherwise on time has not reported an overload before such a pause. We left that: the shard serves nobody
during the pause anyway, and counting the bulk thread's delays too could slow the failover in any heavy pass. Whether that run's 12 standbys gained time is not known.

**Wrong guesses.** We suspected TLS handshakes in Java code, but the library is native. The Java part that showed in a profile was hashing 400 addresses. We also expected the exchange to be the
largest source of useless messages, and only counting the requests by method showed that it was the search for leaders.

**Left alone.** A node whose disk probe starts late counts as having a slow disk, and hands over its leaders. That is intended for a starved process, but 12 of 32 nodes did so at once in the second run. On 400 nodes, seven of its eight verdicts came just after
page faults had blocked network threads for 5 to 8 s.
