# Parsing SQL without ignoring any of it

## Problem

JSqlParser accepts the union of many dialects, and its tree has a getter for every clause of each. A
translator that reads the clauses it knows executes `DELETE ... LIMIT 0` as a plain `DELETE`. Its
lexer is not PostgreSQL's, and it has no grammar for `COPY`, cursors or most transaction commands.

## Options

| Option | Result |
|---|---|
| Check that every other getter is null | Not built. Each release of the library would add clauses that pass silently. |
| Rebuild each node from the parts used, and compare the printed forms | Kept. It needs no list of clauses, and the rebuilt form is the error's suggestion. |
| Give JSqlParser only a template, with placeholders for names and values | Kept. One small lexer has PostgreSQL's quoting rules, a column may be called `value` or `key`, and the template is the cache key. |
| Read `CREATE TABLE` from JSqlParser's tree | Not built. Reading tokens is shorter, and refuses unknown constraints by construction. |

With the template cache, the simple protocol costs no more than prepared statements: `pgbench -c 16`
on one node of a busy machine made 6,200-7,200 reads/s with `-M simple` and 5,000-7,000 with
`-M prepared`, in three alternating runs.

## What testing found

- Mutating 20,000 statements token by token found that JSqlParser puts any expression into a list
  declared to hold columns (`SET (-a, b) = ...`), which caused a `ClassCastException`.
- 8,647 mutated statements ran once, and the 566 that were accepted also ran on PostgreSQL 15.
  Results and tables differed only for `SELECT true`, which is text here. Eight distinct ones are
  errors there: `INSERT` without `INTO` or with an alias without `AS`, and text compared with `true`.
- A bounded message is not bounded memory. One 1 MiB value assigned to 1,000 keys, or a column
  selected 1,000 times, is a gigabyte. Changes and result rows are now measured while they are built.

## Numbers beside text

PostgreSQL refuses `text = integer`, which would break every pgbench script with `id = :id`. Comparing
as text makes `premium > 900` miss 1000. Comparing as numbers turns `id = 17` into a scan of the whole
table, because `017` and `17.0` could be anywhere. So a number compares numerically, except that
equality with a key column names the key as written.
