# SQL transactions on buffered writes

## Problem

The store has atomic writes within one shard, and no locks. psycopg sends `BEGIN` before every first
statement by default, so refusing writes in transactions would refuse most Python programs.

## Options

These were decided by their semantics, not by measurement.

| Option | Result |
|---|---|
| Write at once, inside the transaction | `ROLLBACK` would do nothing. Rejected. |
| Buffer, and evaluate conditions only at `COMMIT` | `UPDATE` would have to guess its row count. Rejected. |
| Buffer, evaluate on a read of the row, and again on the shard at `COMMIT` | Chosen. It costs one more read, and a lost race is SQLSTATE 40001. |
| Commit writes to several shards as a bulk load | A load is ordered at its marker but visible at its commit, so two inserts of one key could both succeed. It also waits for a running pass and invalidates dry runs. Used only for `COPY`, which is documented as an upsert. |
| Accept rows that happen to share a shard | A two-row `INSERT` would pass a test on one node half of the time and fail on 400. The rule was equal partition keys, until [writes of several shards](multi-shard-transactions.md). |

## Batches

Drivers send `executeBatch` and `executemany` as several statements before one Sync, which PostgreSQL
runs as one transaction. Committing each statement would make every such batch work. But after a
failure, an application that expects PostgreSQL's behaviour would take committed rows for rolled back.
The default is therefore atomic, and `fdrepair.atomic_batches = off` commits each statement.

## Pins

Only a `SELECT` pins a version. If a write did, every pass would fail the one-statement transactions
that were open at its commit. Pending writes are replayed on rows of the pinned version, and not kept
as finished rows, which could otherwise show a row from before a pass beside rows from after it.
