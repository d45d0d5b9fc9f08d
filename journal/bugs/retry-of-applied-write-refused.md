# The retry of an applied write was refused

**Found by** CI on a busy machine: `SmallHeapProcessTest.transactionOfTheMostRowsCommits` ended with an unknown outcome, because "compaction is behind its writes".

**Cause.** From reading: the write took longer than one attempt's 3.75 s, so the client sent it again. The first copy had filled the table's memtables, and the leader refused the retry before it looked for
a recorded response. The compaction outlasted the timeout. A full pool or disk had the same effect.

**Fix.** A leader answers a retry that it would refuse as overloaded with the recorded response, if there is one.

**Cost.** One linearizable read for each refused retry.

**Test.** `MemoryBudgetTest.retryOfAnAppliedWriteSucceedsWhileNewWritesAreRefused`.
