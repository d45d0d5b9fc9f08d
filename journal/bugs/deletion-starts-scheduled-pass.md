# Deleting passes started a scheduled pass at once

The tester of the fix for [postponed schedules](dry-runs-postpone-schedule.md) deleted the passes before a dry run.
A daily schedule then committed the rewrites under review.

## Cause

That fix searched the listed passes for the last scheduled one, and found none.

## Fix

The table stores the start of its last scheduled pass, and keeps its last committed repair through a deletion.

## Test

`PassHistoryTest.deletionOfTheLastScheduledPassStartsNoOther`.
