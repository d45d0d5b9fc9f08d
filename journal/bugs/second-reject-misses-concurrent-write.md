# A second `reject` missed a determinant that was written during the first

**Symptom.** A client wrote the pass's value to a determinant between a reject's marker and its commit. That write follows the reject, so it
changes the determinant, but a second reject marked the dependent.

**Cause.** The [earlier fix](determinant-written-during-reject.md) compared such a write with the restored value only while that one patch was
merged. The stored history still said "no change". The reverse was wrong too: a write of the restored value stayed an edit, so a later reject
skipped the dependent. `undo` had both errors.

**Fix.** `HistoryRecord.recordOverwrittenUndo` rewrites the cell's history into that of the serial order, and the special comparison is gone.
An edit of a rewritten cell keeps the value positions that this needs.

Placing the patch below the later memtables would be exact, but a compaction may have merged those, and keeping them until the commit would
make a long undo stop the writes.

**Limit.** An edit that is reconstructed has the time of the commit, because a write without a change stores no time.

**Test.** `ConcurrentWriteTest` compares the concurrent with the serial order for an undo and three rejects, 42 sequences of writes and three
second rejects, with and without a compaction. All eight cases failed before the fix.
