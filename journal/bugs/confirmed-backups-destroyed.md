# Confirmed backups were destroyed

**Found by** independent tests of 0.3.0.

**Symptom.** Backups that `--verify` had accepted lost objects or vanished: after one status 404 from a gateway, when a paused leader's deletions or manifest
arrived late, when a copy of the cluster ran the inherited schedule, and when two clusters chose one id.

**Cause.** The expiry skipped a manifest that it could not read, uploads reused any key that existed, a copy kept the cluster id, and ids had only a time.

**Fix.** See [the design](../design/backup-expiry.md).

**Cost.** A backup with `--keep` reads the manifests three times instead of once. A damaged manifest stops the expiry until it is deleted. Ids are 11
characters longer. A copy's first backup is a full one. Until `finalize`, only the first case is fixed.

**Test.** `BackupExpiryTest`, `S3ResponseTest`.
