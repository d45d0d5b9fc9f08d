# Two seconds at the thread limit disabled SQL and HTTP

**Found by** the tester of limits. After clients had connected while the node could not start a thread, every later SQL
connection failed or hung, and `cluster status` reported the node as ready.

**Cause.** Both endpoints used virtual threads, which bypass `ThreadScheduler`. If the first one starts at the limit,
`java.lang.VirtualThread` fails to initialize for good. If a carrier thread fails to start, later tasks stay queued.

**Fix.** `Listeners.startThread` gives each SQL connection and HTTP request a platform thread, so a failure closes only that
connection. The listeners' event loops start with the node. `HostResolver` threw the error at its caller; it fails that one
lookup instead, and a known address stays usable. Starting a virtual thread with the node would not help the carriers.

**Cost.** One operating-system thread for each open SQL connection, within the node's limit on connections.

**Test.** `EndpointsProcessTest.neitherEndpointStartsTheVirtualThreadScheduler` and `HostResolverTest`. No test sets the real
limit, which does not apply to root.
`HostResolverTest` ends with its injected `OutOfMemoryError` if the resolver does not catch it.
