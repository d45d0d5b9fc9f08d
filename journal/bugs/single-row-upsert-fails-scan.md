# An upsert of one row kept a scan from resuming

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** After `INSERT ... ON CONFLICT DO UPDATE` of one row and the loss of a node, a scan failed with
40001.

**Cause.** The statement sends two mutations of one key, and the shard counted every write of several
mutations as a write of several rows, even one that changed nothing.

**Fix.** The shard counts the distinct keys of the mutations that applied. Replicas compare this counter, and
one may replay a command that another has in its checkpoint, so commands before shard format 3 keep the former
count.

**Test.** `RowApiTest.anInterruptedScanResumesAfterWritesThatChangeOneRow`.
