# Loads that waited for the lock committed in an arbitrary order

**Found by** the tester of the [queue for locks](lock-waiters-flood-the-log.md). 0.3.0 has it too.

**Symptom.** Six loads of one key started a second apart during a pass. The key ended with the value of the third or the fourth, although the manual says that the later load wins.

**Causes.** The queue ordered only the load that took the lock, and the others joined it in the order of their polls. A load also made a new request each minute, which went to the end of the queue.

**Fix.** A load joins only after the commands of all loads before it in the queue have been proposed, and it waits with one request.

**Cost.** A waiting load that cannot share a commit keeps later ones from joining.

**Test.** `ConcurrentLoadTest.waitingLoadsCommitInTheOrderOfTheirUploads`.

## Failures still reordered them

A new leader of the controller had an empty queue, and six loads committed as 5, 2, 3, 6, 4 and 7. A refused load excluded the four after it, which uploaded again and then queued by size, here in exactly the reverse order.

| Option | Why not, or why |
|---|---|
| Clients repeat a sequence number, and a new leader pauses until they have | Right only if every client finds the leader within the pause, and it delays the first load after each election |
| Refuse a load that a later one has overtaken | Most such loads share no key, and would fail without need |
| **A queue in the catalog** | Chosen. A load that cannot begin at once gets an entry, and an excluded one gets its entry back |

The leader still decides who begins, so that members can join without a Raft round between them. It lets no load pass an entry whose client has been heard from within 15 s. An excluded load now begins again first and uploads afterwards,
because the later loads wait for it anyway. One that lacks the memory for that upload keeps its position and takes the lock alone.

**Cost.** One command of the controller per load that has to wait. A killed client of a waiting load delays the table's later loads by up to 15 s, as the holder of a lock does. The first of the excluded loads holds the lock while it reads its input again.

**Test.** `ConcurrentLoadTest.waitingLoadsKeepTheirOrderUnderANewLeaderOfTheController` and `loadsThatARefusedOneExcludesKeepTheirOrder`.
