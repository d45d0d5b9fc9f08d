# `cluster status` called healthy nodes down if its certificate was outdated

**Found by** the tester of the manual.

**Symptom.** With an outdated `cluster.crt`, every node was `down`, and "the controller has no leader".

**Cause.** The client turned every failed status request into that state.

**Fix.** The connection's error names `cluster.crt`, and the status request fails with it if no node answers. The code stays UNAVAILABLE, so that a
single node with another certificate does not keep a client from trying the others.

The first version missed the cause in 5 of 25 calls on a loaded machine, as the tester of the SQL threads found: a call that reached its connection
after the handshake had failed got a new error. `OutboundConnection` keeps the handshake's failure for such calls.

**Tests.** `EndpointsProcessTest.clusterStatusNamesACertificateThatTheNodeDoesNotHave` and `OutboundConnectionTest`.
