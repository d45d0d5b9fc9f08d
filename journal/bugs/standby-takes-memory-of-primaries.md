# A standby could take the memory that the primaries needed

**Found by** reading the code, after a pass on 400 nodes had exceeded its memory budget. That failure followed false losses, and we have no run in which a standby caused one.

**Cause.** The hedger ends a standby when less than an eighth of the jobs' memory is free, but checks only every 100 ms. A primary's larger reservation was refused at once, which fails the attempt.

**Fix.** A standby's account is reclaimable: every other account of a job may reserve its bytes. The pool is then full, so the hedger's next check ends the standby. Ending it inside the
reservation would have needed its locks, in the opposite order.

**Cost.** The heap holds both for up to 100 ms, and until the standby's task has noticed its end.

**Test.** `MemoryAccountTest.jobMayReserveWhatAReclaimableAccountHolds`, of the accounts only.
