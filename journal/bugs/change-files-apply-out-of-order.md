# Batches of changes applied in the wrong order

**Found by** independent tests of 0.3.0.

**Symptom.** `hour=10` applied before `hour=9`, so a deleted row returned. From S3, `--on-nodes` also put `batch=2027-01-09-late` before `batch=2027-01-09`.

**Cause.** Names were compared as text. The nodes divided the objects in the order of whole keys, in which `-` precedes `/`.

**Fix.** `FileOrder` sorts both directories and objects. It compares numbers by value, in file names too. A plain natural sort was the first idea, but it reverses padded
hexadecimal counters, ULIDs and fractions of a second, which the order of text had right: `0000000A` would precede `00000009`. So where names with a common prefix
continue with codes of one length, those are compared as text.

The first version asked whether *all* names did. A test of that fix found that one `0-snapshot.csv` then reordered the hexadecimal counters beside it, and that `2027010923` followed `20270110`, and
`1767225600.25` followed `1767225600.5`. 0.3.0 had all of these right. Now two codes of one length with different numbers of leading digits suffice, and so do timestamps of two precisions.

**Cost.** `9x` beside `10` cannot be told from two codes, so it sorts as text, as it did before. Files that are passed one by one keep the given order.

**Test.** `DirectoryInputTest.ordersNumbersByValueAndCodesAsText`, `S3FeedProcessTest.nodesApplyPartitionsInOrderIncludingAMultipartObject`.

The tester of the clients found three more kinds of name that the rules for codes and fractions had reversed. `batch-2a` made `batch-9` follow `batch-10`, so beside names of other lengths, a code now needs four characters.
`9T23` and `10T0` were codes of one length, and are now a day and a time. A roll counter after a time, `.9` and `.10`, was a fraction; no writer of fractions ends one of two digits with a zero.
Refusing every directory whose numeric and text orders differ would have been simpler, but would stop hexadecimal counters, which 0.3.0 orders correctly.
The next tester found times of several precisions after a date, such as `_083015` and `_0900`, and two more forms of a fraction. They are text again, as in 0.3.0, if all of the numbers are valid times.

**Still open.** `b9p10` follows `b10p1`, because both look like codes of one length (`ordersNumbersAroundALetterByValue` is an expected failure). Refusing such names only if their files share a key was not tried.
