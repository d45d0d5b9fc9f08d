# `reject` ignores an undo of the determinant (open)

The second tester of the engine's fixes saw `reject` skip a cell whose determinant an undo had changed back, and restore
one whose determinant an undo had changed.

## Cause

`HistoryRecord.recordUndo` neither restores nor advances `value_position`.

## Fix

None yet.

## Test

`ReviewTest.rejectRestoresARowWhoseDeterminantAnUndoHasRestored` is an expected failure for the first case.
