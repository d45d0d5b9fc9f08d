# The way back from an upgrade destroyed every backup since `finalize`

**Found by** the tester of the operator's tools. The [unique ids](../design/backup-expiry.md) of version 9 caused it.

**Symptom.** 0.3.0 started on the directories from before the upgrade, and its overdue schedule deleted the objects of the later backups, which were the only record of the discarded writes.

**Cause.** 0.3.0 ignores a manifest whose id has a suffix, so it took those objects for unused ones.

**Fix.** A cluster that 0.3.0 has founded writes a manifest without tables, which has an id of the old form and format version 9. The expiry of 0.3.0 fails at it before it deletes anything, as it was meant to
at any newer backup. Later releases ignore it. A new cluster id at `finalize` would have stored all files again, and left the earlier backups, with their purged values, without an expiry.

**Cost.** Every cluster of 0.3.0 at that location still writes its backups, but reports that it could not expire any.

**Test.** `BackupExpiryTest.upgradedClusterLeavesAManifestThatStopsTheExpiryOfThePreviousRelease`. The reaction of 0.3.0 was checked on its processes.
