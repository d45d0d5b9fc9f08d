# Counts, provenance and the view of rewrites were wrong after the undo of a load

**Found by** independent tests of 0.3.0.

**Symptom.** Rows that clients wrote during the undo stayed, but counted as deleted (99,892 reported, 99,868 true). After five loads and an undo, `explain` named load 1 for the value of load 3.
`fdrepair.rewrites` omitted an undo that only deleted or restored rows.

**Cause.** The counts were those of the staged patch. A history of fewer than three changes counted as complete, although an undo shortens one that has evicted changes. The view skipped a pass without rewritten cells.

**Fix.** `LoadUndoCounter` moves the superseded entries to the skipped counts. An undo marks a history that may lack changes, and `explain` then names no load that it cannot know. The view reads the log of every undo of a load.

**Cost.** A cell with exactly three changes cannot be told from one with more, so after their undo `explain` shows its load as unknown.

**Test.** `LoadUndoTest.writesDuringTheUndoWin` and `provenanceNamesALoadOnlyForItsOwnValue`; `FeedStatementsProcessTest.rewritesViewHasAnUndoThatOnlyDeletesRows`.
