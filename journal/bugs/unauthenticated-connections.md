# A caller without a password stalled the cluster, or ended a node

**Found by** independent tests of 0.3.0.

**Symptom.** 500 connections per second, each with 64,000 bytes of an incomplete handshake, filled the direct memory of a 256 MiB node, and
writes failed through all nodes. Four HTTP connections that pipelined `Expect: x` and read nothing ended such a node within a minute.
64 idle sockets closed the HTTP port to everyone, and 512 the SQL port.

**Cause.** Each port had its own rule for connections that had not logged in. The RPC port had only a timeout. The other two had a
semaphore, which refuses the newest connection, so idle ones won. `HttpObjectAggregator` answers `Expect` itself, before any password is checked.

**Fix.** `PendingLogins` bounds the number, the input and the lifetime of such connections on all three ports. The host with the most loses its oldest.
Those that have sent over 4 KiB have a smaller bound of their own. A single bound in bytes was rejected: at 500 large logins per second it would have
closed an ordinary client of the same host after a quarter of a second, which a starting JVM can need. The HTTP port closes after a failed expectation,
decodes nothing after the first request, and starts a thread only for an authenticated one. A node logs at most 100 refusals a minute.

Clients with a password had no bound on their RPC connections either, which was found by reading. They now have one, and get `OVERLOADED` beyond it.

**Cost.** One volatile read for each read of a socket. A flood from a client's own host can still close that client's login if it is slower than
the port's whole allowance of new connections.

**Test.** `PendingLoginsTest`, `NettyTransportTest.incompleteHandshakesAreBounded` and `clientsBeyondTheLimitAreRefusedUntilOneLeaves`, `EndpointsProcessTest.pipelinedExpectationsGetOneResponse` and
`idleSocketsWithoutAPasswordExcludeNoClient`.
