# Under overload, writes that were never executed got OUTCOME_UNKNOWN

**Found by** the tester of histories.

**Symptom.** With 16 clients that each kept 2,000 inserts in flight, thousands of inserts failed with `OUTCOME_UNKNOWN`
long before their timeout. None had been applied.

**Cause.** A write that backs off after `OVERLOADED` keeps the responses of its client's later writes on the shard. The
limit on all responses discarded those, which raised the first retained sequence past the waiting write. It then got
`RESULT_EVICTED`, although it was not marked as a retry.

**Fix.** Such an attempt gets `KNOWN_POSITION_OUTDATED`, and the client sends the write with a new sequence. No write
applies twice: the shard still executes nothing below the first retained sequence, `RoutedCall` marks every attempt after
one that may have been executed, and it ignores the response to an attempt that it has replaced. The replicated state is
the same for both responses, and old logs, which lack `checks_known_position`, replay with the old one.

**Cost.** One more Raft round each time that a write is refused in this way.

**Test.** `WriteDeduplicatorTest.firstAttemptBelowDiscardedResponsesIsSentAgainButNeverExecuted`.
