# A determinant that was written during `reject` was compared with the wrong value

**Found by** the lead and a developer, with a tester's checker of recorded histories.

**Symptom.** A reject restored a determinant and its dependent, and a client wrote the determinant between the marker and the commit.
A write of the old value lost the dependent's exception. A write of the pass's value kept it. After the commit, each has the opposite effect.

**Cause.** A reject is ordered at its marker. [The marked cell](write-during-reject-loses-exception.md) was compared with the
restored value, but its determinants with the stored one.

**Fix.** `MergedRow` compares every cell that the reject restores with the restored value. A cell that had a third value in between has changed.

The first guess was that the checker was wrong, because a write of the pass's value repeats what is stored. The lost exception of a
second run showed that only the checker's order agrees with the `superseded` flag.

The first fix counted the cell's changes. Its tester showed that the exception stayed after a write of the pass's value and then the old one,
because the first of them is no change of the stored value. So it did after a third value of over 512 bytes, which a history forgets.
Therefore a change stores `replaced_write_position`, the position of the write before it. If that follows the marker, the cell has changed.

**Cost.** `STORAGE_FILE` is 7, so that the unmerged rejects of earlier releases keep their effect. A cell that is changed after an earlier update
stores one more varint. Merging a mark into a row that was written during the reject reads that row's other entries.

**Tests.** `ReviewTest.determinantWrittenDuringARejectIsComparedWithItsRestoredValue`, and in `ExceptionOverlayTest`
`rejectWithTwoConcurrentChangesKeepsTheEffectOfItsVersion` and `replacedWriteDuringARejectIsComparedWithTheRestoredValue`, which failed
without the fix. `TableModel` compares every write after the marker with the restored value.
