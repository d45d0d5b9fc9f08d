# Batches of changes applied in the wrong order

**Found by** independent tests of 0.3.0.

**Symptom.** `hour=10` applied before `hour=9`, so a deleted row returned. From S3, `--on-nodes` also put `batch=2027-01-09-late` before `batch=2027-01-09`.

**Cause.** Names were compared as text. The nodes divided the objects in the order of whole keys, in which `-` precedes `/`.

**Fix.** `FileOrder` sorts both directories and objects. It compares numbers by value, in file names too. A plain natural sort was the first idea, but it reverses padded
hexadecimal counters, ULIDs and fractions of a second, which the order of text had right: `0000000A` would precede `00000009`. So where all names with a common prefix
continue with codes of one length, those are compared as text.

**Cost.** Timestamps of digits only and of different precisions, such as `2027010912` beside `20270110`, now sort as numbers. Files that are passed one by one keep the given order.

**Test.** `DirectoryInputTest.ordersNumbersByValueAndCodesAsText`, `S3FeedProcessTest.nodesApplyPartitionsInOrderIncludingAMultipartObject`.
