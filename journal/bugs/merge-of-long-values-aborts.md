# `merge` aborted on a class of ten long values

**Found by** a tester of the memory fixes.

**Symptom.** On one node of 128 MiB, a dry run with policy `merge` exceeded the memory budget if one group had ten distinct values of
500 kB. 06095eaa succeeded with ten, and aborted with twenty.

**Cause.** `ColumnMerger` divided its work by class, so all distinct values of a class were tallied at once. Each takes eight times its
length, and its message up to six times more. Ten were near the budget before, and the stricter reservations since 06095eaa exceeded it.

**Fix.** If the classes do not fit in one range, each range is divided further by the hash of class and value. Each worker proposes
the hash at which its distinct entries fill a third of its available memory, and the least one ends the range. Only the leading candidates
of each class remain between ranges. The tally is associative and commutative, so the result does not depend on the ranges.

A first attempt used equal hash ranges, sized by the budget's limit. It aborted with 40 values, because the count held much of
the budget, and a few long values are spread unevenly.

With that fix alone, 110 values of 1 MiB reached the staging of the patch, and ended the nodes. Each rewrite's explanation had
three whole values, and the dumps showed about 45 MB in unreserved copies of one rewrite. Reserving those copies kept the nodes alive,
but aborted passes on three such values, which had succeeded. `RewriteCodec` instead abbreviates an explanation's value of over 256 KiB to its
start, its length and a hash. The log's old and new values stay whole.

**Result.** 10, 40 and 200 values of 500 kB, and 110 of 1 MiB, succeed on one and on three nodes of 128 MiB. Policy `guarded` ranks all sides of a dispute
at once. It commits with 20 values and aborts on its budget with 40, where 06095eaa aborted with 10. No node ends.

**Cost.** Not timed. Each range of classes sums its tallies' lengths. With several ranges, each also sorts its members and takes one more round, and
two for each further range of values.

**Test.** `LongValueMemoryTest.mergeTalliesAClassOfManyLongValues`, and `HeapLimitProcessTest.mergeOfManyDistinctValuesOfTheMaximumLengthEndsNoNode`.
