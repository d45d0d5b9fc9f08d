# A determinant that was written during `reject` was compared with the wrong value

**Found by** the lead and a developer, with a tester's checker of recorded histories.

**Symptom.** A reject restored a determinant and its dependent, and a client wrote the determinant between the marker and the commit.
A write of the old value lost the dependent's exception. A write of the pass's value kept it. After the commit, each has the opposite effect.

**Cause.** A reject is ordered at its marker. [The marked cell](bug-write-during-reject-loses-exception.md) was compared with the
restored value, but its determinants with the stored one.

**Fix.** `MergedRow` compares every cell that the reject restores with the restored value. A cell that had a third value in between has changed.

The first guess was that the checker was wrong, because a write of the pass's value repeats what is stored. The lost exception of a
second run showed that only the checker's order agrees with the `superseded` flag.

**Limit.** A history has no entry for a write of the stored value. If a client writes the pass's value and then the old value during one
reject, the exception stays, on the values that the reviewer chose.

**Cost.** `STORAGE_FILE` is 7, so that the unmerged rejects of earlier releases keep their effect. No layout changes. Merging a mark into a
row that was written during the reject reads that row's other entries.

**Tests.** `ReviewTest.determinantWrittenDuringARejectIsComparedWithItsRestoredValue` and
`ExceptionOverlayTest.rejectWithTwoConcurrentChangesKeepsTheEffectOfItsVersion`, which failed without the fix.
