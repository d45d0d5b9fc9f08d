# A handle read and overwrote the wrong column after a restore of the directories

**Found by** a tester of the operator's tools, on 0.3.0. The simulator's `RecoveryScenario` found the second symptom, in 2 of about 400 seeds.

**Symptom.** After the restore, two columns were added again in the other order. An open handle returned `ssn` for `email`, and overwrote it.
Separately, a write to a column that had just been added failed with "expected a column index from 0 to 2, but got 3".

**Cause.** Requests name columns by index, and the copy keeps the table's id. A write was also validated by whichever replica it reached first, even a follower that lacked the column.

**Fix.** Reads and writes carry the count and a hash of the handle's column names, which must be a prefix of the shard's. A replica that disagrees confirms that with a linearizable
read, and then answers `TABLE_NOT_FOUND`, on which SQL sessions open the table again.

**Cost.** 10 bytes per request, and one multiplication per column on each side. The clients of 0.3.0 send no hash, and are not protected.

**Test.** `RestoreTest.handleWithARemovedColumnDoesNotReachALaterOne`.
