# Five rejects released the snapshots of the latest repair

The testers of the review workflow, of the core and of the operator's tools each found it. After five `reject` commands,
`verify --pass` and `export --before-pass` failed for the latest repair, even directly after its `--apply`.

## Cause

`PassHistory.releaseOldSnapshots` counted every operation of kind UNDO as a later pass with rewrites, and reviews have
that kind.

## Fix

Reviews count only against earlier reviews. Only reviews can commit between a dry run and its apply, so the other passes
are in commit order. A table can keep up to five more snapshots. An undo counts even if it restores nothing, because a
log of 0.2.0 must replay with the same refusals.

## Test

`PassHistoryTest.onlyLaterRepairsReleaseTheSnapshotOfAReviewedPass`.
