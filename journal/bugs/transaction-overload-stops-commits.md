# Too many transactions stopped all commits

**Found by** independent tests of 0.3.0.

**Symptom.** With 16,000 conflict-free transactions in flight, commits fell from thousands per second to a few hundred or none, many ended with
`OUTCOME_UNKNOWN`, and the cluster could stay busy for a minute after the client had gone.

**Cause.** A shard admitted 6 MiB of prepared parts whatever its delay. They became overdue before they could commit, each abort took further log
entries, and the clients started them again at once.

**Fix.** `TransactionAdmission` bounds a leader's open parts and refuses the others without a log entry. `TransactionWindow` adapts the attempts that
a client has in flight. [The design](../design/transaction-admission.md) has the options and numbers.

**Cost.** One timer for each attempt, and one lock for each prepare. `WriteResponse` has a new flag, which is in no log.

**Test.** `TransactionOverloadTest` and `TransactionAdmissionTest`.
