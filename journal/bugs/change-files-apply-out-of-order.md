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

## Names with two orders

After four rounds of such rules, `b9p10` still followed `b10p1`, `2027-1-9T930` followed `T1030`, `c.csv` followed `c-1.csv`, and the roll counter `.9` followed `.11`. The wrong guess was that every set of names has one right order.
`b9e10` and `b10e1` are two counters or one hexadecimal code, and a log rotation makes `c.csv` the newest file, while a download makes it the oldest.

`DigitReading` now has a third answer. Only padding, a long code or a precise time proves text, and numbers around the same letter are counters. For the rest, the client sorts the names in each way that they can mean,
and the shards refuse a key whose differing rows are in two files that these orders disagree on. The same check covers three kinds of name that nobody had reported: dates with the year last, names of months, and the order of text in which a
shell expands `c-*.csv`.

| Option | Why not, or why |
|---|---|
| Refuse the directory | Stops files that share no key, which most loads have |
| Refuse in the client if the load has any duplicates | Needs no message, but refuses duplicates within one file, and misses ties under `--if-newer` |
| **Check each key on its shard** | Chosen. Only a plan with several orders costs anything |

**Cost.** `c-10.csv c-9.csv` can no longer be passed in that order if they differ in a key's row. Until `finalize`, such files load in the likelier order.

**Test.** `AmbiguousFileTest`.

## Four gaps in that check

The tester of that fix loaded the older row last, with exit code 0, in four ways. Each rule had demanded something of all names.

| Input | Cause | Now |
|---|---|---|
| `changes-*.csv` under `en_US.UTF-8` | That locale ignores punctuation, so `c-10 c-1` passed for the user's choice | Arguments that differ only in digits are also compared without punctuation |
| `snapshot.csv changes-*.csv` | All arguments had to be in the order of text | Each run of arguments is checked |
| `region1_31-12-2026.csv` | Any number before a date hid it | Only a year does |
| `0-snapshot.csv` beside `2026-Mar.csv` and `2026-Apr.csv` | All names had to have a month | The names with one are ordered among themselves |

**Cost.** Names with a two-digit year and a time between 19:00 and 20:59, such as `26-12-31-2030`, can now be refused if they differ in a key's row.

**Test.** `AmbiguousFileTest.refusesAShellsOrderInAnyLocaleAndBesideOtherArguments` and `refusesDatesAfterANumberAndMonthsBesideOtherNames`.
