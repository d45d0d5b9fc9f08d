# The undo of a load kept cleared keys, and values that had spread through chained rules

**Found by** the tester of the clients, in four forms, and by the model test that was written for them, in four more. The undo reported nothing as skipped.

| What stayed | Cause |
|---|---|
| A customer's phone that a pass had cleared as a placeholder, after a load had repeated it | Only votes were candidates. A rewrite of a determinant now is one too, in the group that the row has left |
| The city and the NULL keys of a row that had left its group | Its vote was looked up in the group after the pass, which was NULL. Both groups count now |
| A city whose voters the same pass had moved to another zip | They counted only in their last group. They now count in each group that they have had since the load |
| A city in a row that later loads had moved and deleted, and undos had restored | Its new history had the undo of the move without the move. Retained snapshots, or else the restored cells, give its group |
| The NULL zips of a group in which no city had won, and a NULL that had spread | No vote explains them, so any loaded row in the group counts as their cause |
| A value that had won with the pass's own copies from an earlier round | Those looked independent. They are the copies that exceed the vote's other cells |
| A zip that was cleared together with a restored phone | A rewrite followed only from its dependent |
| A city from a group that the row had only passed through | The columns that a restored key determines now go with it |

The tester of this fix found three more: a load that had changed only the column of a `where` clause, a value that had won by the load's time under `prefer latest` although it had a majority anyway, and a voter whose
value of over 512 bytes its history had forgotten. The request now names those columns, a time needs no lead, and the log supplies the long value (`LoadUndoTest.revertsWhatAConditionOrATimeHasCaused` and
`revertsALongValueWhoseVotersALaterPassHasRewritten`). A history also forgets a fourth change, so such a voter counts with its current cells and those of its earliest snapshot too
(`revertsASpreadValueAfterManyChangesOfItsVoters`); clients' edits beyond the snapshots [are unknown](load-undo-miscounts-missing-voters.md).

Two leads of those testers were real too. Under `merge`, a loaded value won a tie in the group to which the same pass moved its row, and stayed if the undo of a later load had reverted that move, or had restored the row: neither history had that group any more.
The logs now supply it (`ChainedRulesUndoTest.undoRestoresTheLastMergedTable`; 2 of 16 seeds had shown it). And a vote's counts have no weights. The column of a `trust` line now is an input like that of a `where`, and the lead is
reduced by the rewritten row's own weight (`LoadUndoTest.revertsATrustedRowThatTheLoadsRowsHaveOutweighed`). The weights of the other losing rows stay unknown, so the next pass decides those rows again.

**Fix.** See [the design](../design/load-undo.md#chained-rules). The counts that shards exchange have only gained hashes, so nodes of 0.3.0 still understand them.

**Cost.** A shard counts two hashes per loaded row and rule instead of one, and reads each rewritten row's log entries once more. An undo can revert more right repairs, which the next pass repeats. The time was not measured.

**Test.** `ChainedRulesUndoTest`, and `LoadUndoTest.revertsASpreadValueInARowThatLaterLoadsHaveMovedAndDeleted`.
