# A full pass aborts on a small heap with many cores (open)

**Found by** the developers, while they repeated the fix for long values on a larger table.

**Symptom.** On one node of 128 MiB with 32 cores, a pass on 1.2 million short, consistent rows aborts with over 100 MiB in use, also at 06095eaa.
With four cores, a table of that size commits.

**Cause.** The heap dump has 55 MB of records, and at least 18 MB in `RecordSorter`s, of which `IndexRounds` has one per core.

No fix has been tried, and there is no test.
