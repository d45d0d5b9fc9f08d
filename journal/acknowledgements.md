# Acknowledgements

## Problem

A SQL `COMMIT` returned success and stored nothing, with no fault injected. The session repeated any
statement that failed with "table not found" if it had cached any table. `COMMIT` discards the pending
writes when it fails, so its repetition committed an empty transaction. No fault test could see this: the
history workload used one table for its whole run, and no explicit transaction.

## The fix

| Option | Result |
|---|---|
| Exempt `COMMIT` by name | Not chosen. The next statement with a side effect would have the same bug |
| Validate the cached table at each transaction's first write | Not chosen. It puts the controller on the path of every transaction, and the table can still be dropped before the commit |
| Repeat a statement only if it took a table from the cache itself | Chosen. A stale cache can then be the cause, and both errors precede any effect. The commit fails with 40001, on which applications already retry |

## Audit of every retry and cache between a client and a log

| Place | Finding |
|---|---|
| `Session`'s table cache | The bug above |
| `PreparedStatement`'s result description | Sound: a changed table is an error |
| `RoutedCall` | Sound for row writes: after an ambiguous attempt, every failure is `OUTCOME_UNKNOWN`, also "table not found" |
| `WriteSession`, `WriteDeduplicator` | Sound: a retry whose record may have been evicted is never executed |
| Create, drop, rules, schedule, pass start, load commit | **Wrong error.** They were sent as reads, so after an ambiguous attempt they could fail with `UNAVAILABLE`, which means "not executed". Two callers corrected that for themselves. They now use the path of row writes |
| Drop, pass deletion and schedule changes | **Late duplicates.** They named the table by name, or had no request id, and scheduled passes evicted the ids of the others within minutes. An abandoned attempt that arrived late could drop a recreated table |

## The lifecycle workload

It covers transactions on pooled sessions, create and drop, schedules, `--if-newer` and chained rules.
Extending the history table was rejected, because its checker depends on knowing every operation and
every vote's winner.

The first version ran beside the history workload in the same simulation. The planted bug "commit without
one shard" was then no longer caught in 40 seeds, probably because faults are triggered by counting operation
requests and many now interrupted the other table's operations. Each workload therefore has its own run.

## Values through SQL

- Parameters get the text of PostgreSQL's casts. Plain decimal notation was the alternative, but then a
  table that is also kept in PostgreSQL would differ.
- `COPY` in CSV format has its own parser. The CSV library treats a quote inside a field as data, and has no
  option for PostgreSQL's rule.
- SQL refuses NUL on input. Refusing it in loads and Java writes too would break `Mutation.setValue`, which
  takes bytes, and the export and reload of existing tables. A query fails on such a cell instead.
