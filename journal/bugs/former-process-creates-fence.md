# A former process at its replacement's address created a fence that lost writes

**Found by** a developer who checked whether [such a process](former-process-at-same-address.md) is harmless. It repeats in the
simulator, and was not tried on real processes. The manual tells the operator to keep that process stopped.

**How it showed.** Voter A's former process keeps running, while all calls to A reach its replacement. The replacement and C acknowledge
writes that B lacks. C dies, and the replacement restarts with an empty disk. A and B elected a leader without those writes.

**Cause.** The former process gets no requests, but can send them. It fenced C with its own outdated log end, and the holders took that for
A's fence. The [safety argument](../design/restart-beside-dead-node.md#safety) assumed that the runs of a replica never overlap.

**Fix.** A member stores a fence only after the process at the owner's address has confirmed that it created that fence. Every fence has a
voter among its holders. The ticket precedes the confirmation, so a process that takes the address later either adopts the fence or cancels
the ticket with its probe. The check only refuses fences, which is always safe.

It does not cover two processes that both receive calls, because different nodes reach different machines at one address. Those are two
voters with one id.

**Cost.** One more round trip per fence, and a new method in the protocol. No fence is created while a member cannot call the owner.

**Test.** `FormerProcessTest.fenceOfAFormerProcessDoesNotLetAnEmptyReplicaVote`.
