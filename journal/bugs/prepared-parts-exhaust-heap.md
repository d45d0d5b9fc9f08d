# Prepared parts of large transactions exhausted the heap

**Found by** the tester of the core, before 0.3.1.

**Symptom.** With 200 concurrent transactions of 10,000 small rows, nodes of 256 MiB ended with `OutOfMemoryError`, and again after their restart. With 512 MiB, nothing committed for 20 s.

**Cause.** A shard bounded the serialized bytes of its prepared parts, and the admission their number. A mutation of 20 bytes takes about 380 on the heap of every replica, and no pool counted it.

**Fix.** Each replica charges its parts to the new pool `TRANSACTIONS`, and a leader refuses prepares while its node's pool is full. The admission and the client's window weigh a part by its size.
A retry was never refused; now only one whose part is pending or prepared passes. The tester's load commits 7 to 11 transactions per second, refuses the rest with `OVERLOADED`, and ends no node (one run).

**Cost.** Nothing replicated changes. A follower cannot refuse, so its pool can exceed its share if it follows many busy leaders; each of those admits about 8 MiB per shard at a time.

**Test.** `TransactionOverloadTest.preparedRowsStayWithinTheMemoryBudget` and `TransactionAdmissionTest`.
