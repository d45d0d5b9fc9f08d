# SQL connection pools under faults

**Problem.** A history of 5,000 writes/s on nine machines, half of them through pgjdbc, had 112,643 writes
refused with `OVERLOADED`, and its slowest write took 68 s.

**Wrong guess.** A node's SQL sessions were suspected of hanging on a dead peer after the failover. They
do not: with `pgbench -c 16 -R 500` on a live node of five, a 16 s pause of the controller's leader and a
`kill -9` each stalled the run for about 2 s, and nothing failed.

**Cause of the refusals.** They came from the recorder's own pool, which gives up after 5 s without a free
connection. A connection has one request in flight, so a pool carries at most its size divided by the
latency. Five 2-core machines with TLS, at commit e757571, under `history.HistoryMain --client mixed
--writes-per-second 5000 --seconds 85`, with a 20 s pause of one node and a `kill -9` of another:

| Connections per node | Writes refused, of 425,000 | Write p99 |
|---|---|---|
| 16 | 130,500, 95,776, 92,838 | 5.1 s |
| 96, alternating with those runs | 11,772, 7,243, 4,269 | 5.2 to 6.5 s |
| 96, opened before the recording starts (kept; one run) | 0 | 2.1 s |

All five promises held in every run. In the last one the nodes were 75% to 100% busy, and 2,619 writes
failed with `UNAVAILABLE` or `OUTCOME_UNKNOWN`; the pool tries each of a dead node's connections once per
second. The same comparison on one oversubscribed machine was inconclusive, because the CPU was its limit.

**Probable cause of the 68 s.** A request to a silent node ends only at the driver's socket timeout, which
the recorder sets to 35 s. With TLS that wait doubles: against a paused node, `socketTimeout=4` failed
after 4.0 s without TLS and after 8.0 s with it.

**Not built.** `statement_timeout` would free a connection before a failover ends, but only by turning
writes that would have succeeded into writes with an unknown outcome.
