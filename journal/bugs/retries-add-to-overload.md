# Retries and probes added to an overload

**Found by** independent tests of 0.3.0 on 400 nodes. Under the history check, no pass over 80,000 rows ended within 120 s, and the machines stayed saturated for minutes after the last fault.

**Causes.** We counted the requests by method on 32 local nodes with four cores. Of 520,000 in two minutes, 244,000 were `routing.probeLeader`. The other loops came from reading the code.

| Reaction to a delay | Now |
|---|---|
| A call that was 200 ms overdue probed all replicas, at first every 20 ms | Not if the leader has answered within a second. No fast rounds without a failure, and 200 repeated rounds per second and process |
| A chunk, a lookup or a log read had 3 to 5 s, and was sent again. A slower response never arrived | The timeouts double up to 24 s |
| A worker that was 20 s late queued and answered each lookup seven times | A copy joins the queued request |
| A missing message was requested every 400 ms, from each of up to 399 senders | The interval doubles three times, and is at least 5 ms per worker |
| Each timeout probed three to eleven routes | Not if the connection still receives |
| After 10 s of silence, all peers of a busy node reconnected with TLS | 35 s for the connections of passes, if the machine answers |
| Each worker opened eight TCP connections per second to its neighbors | It calls them, and connects only after a missed answer |
| Each handshake hashed the address of every node, 7% of a saturated worker's samples | The hashes are cached |

**Cost.** A one-way message that is lost after a long wait is repeated up to 3.2 s later, or 16 s at 400 nodes. A client that misses the leaders of 800 shards at once finds each within 4 s.

**Tests.** `LeaderRouterTest.lateResponsesOfAWorkingLeaderCauseNoProbes` and `probesOfManyGroupsShareOneRate`; `LossyExchangeTest.responseThatTakesLongerThanTheFirstTimeoutArrives`,
`lateWorkerAnswersARepeatedRequestOnce` and `requestsForALateMessageBecomeRare`; `RelayingTransportTest.lateResponseOnAWorkingLinkStartsNoSearch`; `OutboundConnectionTest`.
