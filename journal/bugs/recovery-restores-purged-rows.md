# A recovery brought purged rows back, and prevented later purges

**Found by** independent tests of 0.3.0.

**Symptom.** 3 of 12 purged rows were readable again. On a shard that had missed a pass, every purge failed with "the snapshot is no longer retained".

**Cause.** Nothing repeated a purge, and the catalog had forgotten its key. A purge opened every snapshot that the catalog listed.

**Fix.** The catalog keeps the latest purged keys, which were never secret. A RECOVER compares them with each shard's last purge, and the controller repeats those
that the row's own shard has missed. A purge skips a snapshot from before a recovery that the shard lacks.

**Cost.** Up to 128 KiB per table in the catalog and in backups. Writes to promoted shards, loads and passes wait until the last [repetition](repeated-purge-deletes-new-row.md).

**If the controller has missed it too.** The first fix gave that case up, because "no survivor knows the key". But every shard takes part in a purge, so each now keeps the same keys as the catalog, and a promoted
controller adopts those that it lacks. That costs up to 128 KiB per table in each shard's checkpoint. A purge that [every survivor has missed](recovery-open-cases.md) is still undone.

**Test.** `MissedChangeRecoveryTest.missedPurgesAreRepeatedAlthoughASnapshotIsMissing` and `purgeThatTheControllerHasMissedStaysInEffect`.
