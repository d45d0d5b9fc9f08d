# check was silent about a reference table that matches no row

A tester of file formats found that `check` reported no violations if the reference's keys had lost their leading zeros, or
if `where` filtered out all of its rows.

## Cause

Nothing counted the groups that a reference table decides.

## Fix

`check` names each such rule, and its JSON has `reference_matches_no_row`.

## Test

`RuleClausesTest.checkReportsAReferenceTableThatMatchesNoRow`.
