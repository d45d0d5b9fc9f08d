# `chmod` or `ln` of an input failed its load

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** The load said that the file had changed.

**Cause.** Both set the change time, which was a part of the file's version.

**Fix.** A new change time is accepted if the permissions, owner or link count differ from the listing. Ignoring it
altogether would miss an overwrite that restores the modification time, and a checksum would read each input twice. A
`chmod` that leaves the mode as it was listed looks like that overwrite, and fails the load. An overwrite that keeps the
inode, size and modification time is missed if one of those attributes changes too.

**Test.** `InputFilesTest.readsAFileWhosePermissionsOrLinksChange` and
`refusesAFileThatIsOverwrittenWithItsSizeAndModificationTime`.
