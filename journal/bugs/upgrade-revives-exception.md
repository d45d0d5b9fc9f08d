# An upgrade revived exceptions that had ended

**Found by** the tester of upgrades.

**Symptom.** Under 06095eaa a write of the stored value ended an exception. After the upgrade it was in force again, and
`verify` missed its violation.

**Cause.** Writes, loads and patches are applied to marks when layers are merged, so unmerged ones got the semantics of
the merging release.

**Fix.** Each overlay has the storage format version of its release, from its file or from the replayed command, and the
manifest retains it. `HistoryRecord` ends and sets marks as that version did. A dry run keeps the version that wrote its
patch. An exception that the upgrade to 45a04ebf revived ends again if its write is still unmerged.

**Test.** `ExceptionOverlayTest`, for writes, loads and rejects of each version.
