# The purge of a 7 MB row ended each leader of the controller

**Found by** independent tests of 0.3.0, on heaps of 256 MiB. Each new leader resumed the purge and ran out of memory too.

**Cause.** `PassRedactor` compiled all of the row's values, whole and twice, into one regular expression, which copies its text into several `int` arrays. The planner also held
every version of the row, and all of its log lines, at once.

**Fix.** `UniqueValueFinder` examines one version or one page of log lines at a time, and remembers a hash of each cell. `PurgedValues` keeps at most 500 characters of a value, and
compares them with a message directly. If a message has that whole prefix, the rest of the message is redacted, because the value's end is unknown.

**Test.** `PurgedValuesTest.recognizesALongValueByABoundedPrefix`, and `SmallHeapProcessTest.rowOfSeveralMegabytesIsPurged`.
