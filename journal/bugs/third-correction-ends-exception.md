# A feed ended an exception after three corrections of its determinant

The tester of reviews had three passes change a zip, and loaded the first feed again. The exception of the row's city ended,
and the rejected rewrite returned.

**Cause.** Adding the load to the history evicted the first rewrite, the only one with the feed's value, before `isRepeatedLoad`
read it.

**Fix.** Such a load is compared before the eviction, and the result stays in a [`RewriteDigest`](long-value-hides-repeated-load.md).
A digest in every rewritten cell would be simpler, but would enlarge the common history with a single rewrite.

**Test.** `HistoryRecordTest.repeatedLoadEndsNoExceptionAfterAnyNumberOfRewrites`, which failed without the fix. `TableModel`
had both this limit and that of long values, and has neither now.
