# A delayed first attempt of a write applied twice

**Found by** the tester of the SQL server and the Java client.

**Symptom.** A client's link to a leader stalled for a minute. Its retry went through a relay and was acknowledged,
another client overwrote the cell, and over 4,096 short-lived clients wrote to the shard. The first attempt then
arrived and reverted the cell.

**Cause.** After an eviction, `WriteDeduplicator` refused only attempts that were marked as retries. It assumed that the
unmarked attempt arrives first.

**Fix.** A first attempt is not executed either if its `known_position` precedes an eviction. Refusing it as a retry is
refused would fail the first write of every new client, whose known position is 0. It therefore gets
`KNOWN_POSITION_OUTDATED` with a current position. A client that receives this answer has sent no other attempt that may
execute, so it sends the write again. Nobody waits for the answer to a delayed copy. The flag `checks_known_position` is
unset in old logs, which replay with their old results. A client also lowers its known position when a response shows
that the log has become shorter, as it does in a restore.

**Cost.** Once a shard has evicted a session, a new or evicted client's first write takes two Raft rounds instead of one.

**Test.** `DelayedRequestTest.delayedWriteIsNotAppliedAgainAfterItsSessionWasEvicted`.
