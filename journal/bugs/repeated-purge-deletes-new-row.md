# A repeated purge deleted a row that was written after the promotion

**Found by** a tester of the fix for [missed purges](recovery-restores-purged-rows.md). I had seen the window, and wrongly accepted it as part of the data loss.

**Symptom.** A client inserted a purged key again while `cluster recover` was running. The write was acknowledged, and the row then vanished.

**Cause.** The purges were repeated one per second, after the table accepted writes again.

**Fix.** A promoted shard refuses writes until a retention from after its RECOVER says that no purge is left, and the catalog opens no other operation until then. The purges follow each other after 20 ms.

**Cost.** Writes to a promoted shard wait for as long as the missed purges take.

**Test.** `MissedChangeRecoveryTest.repeatedPurgeDeletesNoRowThatWasWrittenDuringTheRecovery`.
