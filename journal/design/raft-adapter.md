# How much of MicroRaft to use

## Problem

MicroRaft is small and runs in a simulator, but its public API cannot express several things that
the system needs: timeouts under a second, snapshots without a pause, and fast catch-up.

## Decisions

| Need | Options | Choice |
|---|---|---|
| Failover within 3 s | The smallest settings, 1 s and 2 s, detect a failure after 2 to 3 s and leave an idle leader 1 s of slack. | A clock on which a second lasts 450 ms, with a timeout of 4. Real processes take writes again after 2.1 to 2.4 s. |
| Snapshots | Flush the memtable inside `takeSnapshot`, on the thread that sends heartbeats; or copy commands to a second file; or name the log files. | A lagging checkpoint plus sealed log files. Nothing is written twice, and storage needs no log of its own. |
| Catch-up | Rewrite a probe into an empty append at position 0, which makes no progress if the follower's commit position is 0; or set the leader's next index. | The follower sends the position to retry. |
| Reads | MicroRaft's query shares the one request in flight per follower, and so waits for fsyncs. | A term check that a network thread answers. |
| Membership | The controller drives each step; or it stores only the goal. | The goal. Any leader can continue, and the controller's part is a planner of 100 lines. |

The rejected options were judged from the library's source and not built. The choices use
`io.microraft.impl`, and one uses reflection, so the version is pinned.

## Failures

- **The log head moved backwards.** After a snapshot MicroRaft keeps a fixed number of entries, even
  ones that an earlier snapshot has dropped. Its own snapshots are far enough apart; the adapter's
  extra ones, after a membership change or a large log, are not. The leader then threw on every send
  to one follower. All 600 seeds passed, because MicroRaft logs such exceptions and a later snapshot
  hid the damage. It showed only in a count of the log's error lines.
- **A leader that could send but not receive** was replaced after 3.3 to 5.4 s on real processes: it
  needed one timeout to step down, and its followers then needed another. It now tells them.
- **Nothing read a follower's files,** so corruption could collect on all three replicas. The process
  fault suite showed this, and replicas now scrub their files.
- **A substitute that led after a move blocked its shard.** Clients try only the placement's nodes, the
  open pass could not finish without the shard, and a busy leader did not hand over. The whole-cluster
  simulator found this. A leader outside the placement now hands over at once.
- **A damaged replica waited for a leader before it discarded its state.** With two voters, as in the
  middle of a rebuild, there is no leader without it. The other voter's log now suffices.
- **Elections livelocked on busy disks.** During a load on 400 nodes, two shards had no leader for 28 s
  while their terms rose by 30 or more. The 300 ms election timeout assumed fast fsyncs, and the
  simulator's disk takes no time. The timeout now backs off, and a voter waits for its candidate. A
  blocked executor also no longer counts as a failure, because the network thread vouches for it.
- **That fix had a regression.** The leader also vouched for itself to a follower that it had removed,
  which then never looked for the new placement. 6 of 600 whole-cluster seeds found it.
- **Two voters and a lost disk.** One `RandomFaultTest` seed (1429 at `80bea7d`) left two voters, one of them already
  replaced in the placement, and then gave that one an old disk. Its node came back as the newer replica,
  so the group had no majority. A candidate's pre-vote now recreates the lost replica. The test for that
  found a second defect: MicroRaft counts a learner's responses, so the leader stayed without a majority and
  never asked for a vote.

## Idle cost

A process with six idle groups and only the C1 compiler used 2.3 to 2.7% of a core (two processes, three
alternating runs of 20 s, busy machine). Firing all of a node's timers together lowered that to 2.0 to
2.2%; the guess had been a third less. One heartbeat per pair of nodes would not help, because a
node's two leaders already send to four different nodes. Stopping heartbeats in idle groups would, but a
failure would then go unnoticed until the next request, so it was not built.
