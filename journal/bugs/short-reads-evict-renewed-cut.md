# Short reads evicted the cut of a long one

**Found by** independent tests of 0.3.0.

**Symptom.** Beside 300 transactions and 140 small reads per second, 5 of 5 cuts were lost within 5 s. Transactions on other tables failed 37 of 43 parallel reads.

**Cause.** A shard kept 256 cuts and evicted the oldest, although its reader was renewing it. Only repeatable cuts were ever released. While any table had a cut, each transaction of every table added one.

**Fix.** A scan names its reader and releases its cut. Only anonymous cuts are evicted: those of `getAll` and `count`, which read at once, and those that a follower keeps in reserve. Beyond 1,024 cuts of named readers, a shard refuses new ones. A transaction retains rows only if its own table has a cut.

**Cost.** One message without a response to each shard at the end of a scan.

**Test.** `ReadConsistencyTest.shortReadsDoNotEvictTheCutOfALongOne`.
