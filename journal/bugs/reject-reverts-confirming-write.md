# `reject` reverted a write of the repaired value

The tester of the fix for [a reject after a repeated feed](reject-claims-missing-exception.md) wrote the pass's new
value to a cell, and then rejected the decision. The old value replaced that acknowledged write.

## Cause

That fix took the old value of the last rewrite for the last written value. A write of the stored value adds no change
to the history, so it was overlooked.

## Fix

A cell stores the marker of the pass that replaced its last edit or load, and `reject` requires that no write follows
it. Comparing the positions of the last write and the last change would need no new field, but would skip a cell whose
feed was loaded twice.

## Test

`ReviewTest.rejectLeavesACellToWhichTheNewValueWasWritten`.
