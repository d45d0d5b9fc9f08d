# `reject` ignored an undo of the determinant

The second tester of the engine's fixes saw `reject` skip a cell whose determinant an undo had changed back, and restore
one whose determinant an undo had changed.

## Cause

`HistoryRecord.recordUndo` neither restored nor advanced `value_position`. One position cannot do both: the restored value
is unchanged for a pass before the undone one, and changed for a pass between that one and its undo.

## Fix

`ValuePositions` keeps the positions of the values that passes have replaced. An undo restores the position with the value,
and records the range between the two markers. The range excludes the undone pass itself, so its other decisions can still
be rejected.

Comparing the determinant's values was the first idea. The log does not have them, and the pass's snapshot may be released.

## Cost

A cell with one rewrite stores nothing more. A further rewrite adds one position, up to four in all, and an undo adds two.
Beyond four ranges the oldest are joined, so `reject` may then skip a cell. `STORAGE_FILE` is 6. An undo that an earlier
release has compacted has no range.

## Test

`ReviewTest.rejectRestoresARowWhoseDeterminantAnUndoHasRestored` and `rejectSkipsARowWhoseDeterminantAnUndoHasChanged`
failed without the fix. `HistoryRecordTest.undoIsAChangeOnlySinceTheUndoneRewrite` has longer sequences.
