# Lead: an exception could end a node's heartbeats

**Found by** reading. `HeartbeatSender.checkStatus` schedules its next run only if it returns normally.

**Result.** A review of its calls found no trigger, so nothing changed. No test was run.

- `Node.getStatus` does no I/O. It reads a concurrent map and immutable statuses, whose details are never null.
- `NettyTransport.call` returns an oversized message or a closed transport as a failed future, and a failed future schedules the next check.
  The same holds for an exception in the handling of a response.
- Frames are allocated on the heap, whose exhaustion ends the process.

`ClockService`, `ConnectionKeepAlive` and `ShardMapFile` schedule before they work, and `ShardHost` does so in a `finally` block. `DiskProbe` and
`ClusterIdentity` catch the disk's exceptions. The lease renewals and `NeighborMonitor` only start asynchronous calls.
