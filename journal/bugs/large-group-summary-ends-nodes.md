# One group with long values in many columns ended nodes

**Found by** the tester of the memory fixes.

**Symptom.** A rule had 28 dependents, and one group had 7 rows with cells of 256 KiB. `check` and `repair` ended two of three nodes of
128 MiB with an `OutOfMemoryError`.

**Cause.** A group's summary holds three values of every dependent, here 21 MiB. `Resolver` reserved for it only after it was complete,
and the other users of `SummaryWriter` reserved nothing.

**Fix.** `SummaryWriter` reserves before it appends a column, also for split groups and lookups, and drops a large column buffer after each
summary. A job whose summary exceeds the budget aborts with the message that asks for a larger `--memory`. An ordinary pass pays one comparison
per column of a summary.

Reserving all buffers of split groups and lookups aborted a `merge` of one column of 1 MiB cells with a node down, in 7 of 7 runs.
Their first 14 MiB per grouping, which is what one such column needs, therefore stay outside the budget.

**Test.** `SmallHeapProcessTest.groupSummaryBeyondTheBudgetAbortsOnlyThePass`, whose node ended without the fix.
