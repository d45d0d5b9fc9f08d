# Reads that waited for transactions exhausted the heap

**Found by** independent tests of 0.3.0.

**Symptom.** 1,000 threads that counted rows beside 2,000 transactions ended nodes with `OutOfMemoryError`, also with a heap of 2 GiB.

**Cause.** Each read of a whole shard attached futures to every prepared part, and they stayed after its timeout, because a callback cannot be removed
from a `CompletableFuture`. Blocked writes did the same on every replica, and so did the writes that waited for a split. A request for a cut had no
reservation.

**Fix.** A `Blocker` names one pending future at a time: for a whole table, the newest part that preceded the read. `BlockedRequests` attaches one
callback to a future for all of its waiters, and removes a waiter at its timeout. A request for a cut reserves its memory like any other read.

**Cost.** A sorted map of each table's parts. A read no longer copies the list of parts. With that load on three nodes of 512 MiB, about 1,500
transactions and 900 counts per second succeeded (one run).

**Test.** `BlockedRequestsTest`.
