# After an upgrade, `reject` missed a later rewrite of a determinant

**Status.** Since `d34e9346`, `reject` refuses the cases that this entry calls open.

**Found by** the tester of the review fixes, with twin tables of which `06095eaa` compacted one.

**Symptom.** A pass rewrote a determinant and its dependent, and was undone. A later pass repeated both rewrites. After the upgrade, a load
repeated the old row, and the first pass was rejected. The dependent got an exception in the compacted table, and was skipped in its twin.

**Cause.** A later rewrite of a determinant is a change unless it is undone, and so is the undo of an earlier one. Up to storage format 4,
a merged history has no log position for either, so `HistoryRecord.isChangedAfter` does not see them.

**Fix.** Logs are deleted oldest first, so all logs after a rejected pass exist. `LegacyCellLog` takes the order from them. A shard does not
know which of them were committed, so a rewrite counts only if the cell's history has it too.

| Rejected option | Reason |
|---|---|
| Count every rewrite without a position | It skips the dependents of determinants that an earlier pass corrected, which is the common case. |
| Compare the change's time with the pass's | The shard lacks the time of a legacy pass, a spread edit has the edit's time, and an undo leaves no change. |

**Result.** About 31,600 random sequences of passes, dry runs, undos, loads and edits on one row were rejected with the legacy and the
complete history. Cells that should be skipped were restored or marked in 3,520 sequences before the fix, and in 46 after it, of which 4 are new.
These stay open. In the sampled ones, the determinant has returned to one of the two values that the rejected pass judged, and the history has evicted
the change in between or has no position for it.

**Cost.** A reject of a legacy pass reads the logs of the rows that have changed since. In 57 of the sequences it newly skips a cell,
for example because a later dry run proposed a rewrite that the history has from an earlier pass.

**Tests.** `LegacyHistoryRejectTest`, with the complete history as the control of each case. The expected failures
`editThatAPassCorrectedBeforeAFeedIsAChange` and `dryRunThatProposesAnEarlierCorrectionIsNoChange` show what is open.
