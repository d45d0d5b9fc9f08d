# `reject` restored a value in a row that had moved to another group

The testers listed it as a lead, and it repeats. After a client changed a row's zip, `reject` restored the
city of the former zip, and its exception hid the violation.

## Cause

`reject` looked only at writes to the rewritten cell.

## Fix

It skips and counts a cell whose determinant a client or a load has changed since the pass's marker. That change would
have ended the exception if it had come after the reject.

## Test

`ReviewTest.rejectSkipsARowWhoseDeterminantHasChanged`.
