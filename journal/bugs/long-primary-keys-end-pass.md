# A pass on long primary keys ended its node

Found by the setup of a test for [another bug](exception-deletion-reads-all.md): a pass on 9,000 disputed rows with
keys of 12 kB ended a node of 128 MiB.

## Cause

A vote hashes the row's primary key, and `DisputedRow` cached every cell that it had read, 105 MB in all. `BatchPlan`
counts only cells under a rule.

## Fix

A cell of over 128 bytes outside the rules is not cached. The hash of the key is.

## Test

`SmallHeapProcessTest.deletionOfAnExceptionDoesNotReadTheOthers`.
