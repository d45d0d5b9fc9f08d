# Idle SQL connections ended their node

**Found by** the tester of limits: 43 `reader` connections that had each read 100 tables of 200 columns, on 128 MiB.

**Cause.** A session cached every table that it had opened.

**Fix.** After a message, a session keeps the most recently opened tables that fit in a thousandth of the heap. The tables of an open
transaction count toward the SQL pool. Charging the cache to that pool was rejected, because idle connections would then be closed.

**Cost.** A statement on a table that does not fit, about 550 columns on 128 MiB, asks the controller for it.

**Test.** `SmallHeapProcessTest.idleSessionsDoNotKeepEveryTableThatTheyHaveRead`.
