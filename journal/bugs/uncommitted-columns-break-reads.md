# The columns of an open or aborted load broke checks and joins

**Found by** independent tests of 0.3.0.

**Symptom.** During `load --add-columns`, and after its dry run or failure, `check` threw `ArrayIndexOutOfBoundsException`, and joins failed with 42703.

**Cause.** Shards have the load's columns from its marker until the next operation. They reported that count to clients, and their stored row hashes
covered columns that the job's schema lacked.

**Fix.** Shards report the committed count, and a job ignores stored hashes with further columns. Reverting the schema at the abort was rejected, because it
leaves the time during the load, and reopens the store once more.

**Cost.** A check hashes the rows itself in the segments that were written meanwhile.

**Test.** `AddColumnsTest.columnsOfAFailedLoadAreInvisibleToReadsAndChecks`.
