# Abandoned TLS handshakes kept the first merge from ending

**Found** at 400 nodes without a fault, [after loads had learned to resend their blocks](slow-connections-repeat-loads.md). The first merge had not committed after 7 minutes, when we ended it.

**Symptom.** Senders logged 226,000 times that a connection had closed, and shards again received too few rows. Most machines were half idle. Two were saturated, and were the targets of 40% of the failed batches.
On one of them, the listen queues held 3,500 to 4,090 of 4,096 connections and had overflowed 290,000 times. Each bulk thread got 4% of a core, and spent it on handshakes and their exceptions.

**Cause.** A merge connects every node to every other, so a machine gets 3,200 handshakes at once. Netty's TLS handler has its own handshake timeout of 10 s, which overrode the 35 s that we had meant to allow.
A caller gave up while its connection was still in the listen queue, and opened another. The node then served only abandoned connections. 0.3.0 has the same timeout.

**Wrong guess.** That the bound on unauthenticated connections closed them. It is about 1,100 on that heap.

**Fix.** RPC connections turn Netty's timeout off, because both ends have their own. A bulk handshake gets 90 s if the node's machine answers. We considered pacing each sender's first contacts, but a slow machine would still collect them all.

**Cost.** A bulk call to a frozen process that has no connection yet waits for its own timeout, or 90 s.

**Tests.** `OutboundConnectionTest`; its test of the TLS timeout fails without the fix. [The run at 400 nodes](../measurements/four-hundred-busy-nodes.md) has the result.
