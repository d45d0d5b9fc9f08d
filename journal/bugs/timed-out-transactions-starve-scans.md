# Transactions that timed out starved reads of several shards

**Found by** the tester of the core, before 0.3.1.

**Symptom.** Beside 500 transactions per second, of which some reached their timeout, a count took 51 s or failed after 60 s, and most transactions failed meanwhile.

**Cause.** Such a transaction left its prepared parts for 1 to 2 s. Its client sent no abort after an unknown outcome, and a shard ignored an abort that overtook its prepare. A read waited for 1 s, and its retry
for the newer parts too. A reader's hold also lasted 1 s, so it ended before its round did.

**Fix.** An abort waits for the pending prepare. After an unknown outcome, the client repeats the commit step with an operation id that cannot match. The primary then answers with the earlier outcome, or records a
conflict, after which the client aborts the parts. That needs no new message. For clients that die, a table's read now waits, and a hold lasts, for 3 s, which covers a part's lifetime. The tester's counts take 0.1 to 0.4 s.

Letting a blocked read abort old parts was rejected without a trial: under overload healthy parts last about a second, so scans would abort most of them.

**Cost.** One log entry for each commit with an unknown outcome. A reader that dies in its third round blocks the table's transactions for 3 s instead of 1 s.

**Test.** `TransactionOverloadTest.countFindsItsCutBesideAbandonedParts`, with and without lost aborts.
