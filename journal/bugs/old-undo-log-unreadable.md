# Deleting an undone pass of 0.2.0 made the undo's log unreadable

The tester of the operator's tools upgraded from 0.2.0 and deleted a pass that had been undone. `log`, `explain` and
`fdrepair.rewrites` then failed with "has no pass 1".

## Cause

An undo's log refers to the rules of the undone pass. 0.2.0 did not store their version in the undo, so readers fetched
the undone pass.

## Fix

The command that deletes passes carries those versions, and the table keeps them. The undo itself may be in an archive
file, so it is not changed. A version that an earlier release has already deleted cannot be recovered.

## Test

`PassDeletionTest`. It was seen to fail with `PassTransitions` not storing the versions, and again with `PassArchive` finding
none. It does not cover the two calls in `PassService`.
