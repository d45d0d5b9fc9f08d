# Change files, and the change feed

## Rows that delete, or keep cells

A load wrote the same columns in every row. Deletes, unchanged cells and files with different columns all need an action per row.

| Option | Why not, or why |
|---|---|
| One load per kind of row | Not atomic, and the order of one key's events is lost |
| Segments by set of written columns | A wide table with placeholders has thousands of sets |
| Read the stored value while staging | Overwrites a write between the staging and the commit |
| **Bitmaps beside each segment** | Chosen: deleting rows, kept rows by column, and runs of file numbers. A plain load has none |

Keeping only the last event of a key was wrong: Debezium sends a long value once and the placeholder afterwards, often in one file. The rows of a key are now combined
as if they applied in order, and only if the winner keeps a cell or follows a deletion.

A deletion applies to an equally new row. The strict comparison skipped every deletion of a feed that is ordered by `updated_at`, because a delete event has the
row's last values. A deletion without that value is a bad row: as the oldest value it would be skipped, and as the newest a replay would delete a later row.

## Reading changes

| Option | Why not, or why |
|---|---|
| Send the keys, and read the rows by key | 140 to 180 µs per row of 65 columns (docs/storage.md), and the client must remove repeated keys |
| Pages of the record by key range | Each page reads the whole record |
| The positions in the cells' histories | A patch has its marker's position, which can precede a cursor that precedes its commit. Deleted rows have no history |
| **A scan of the rows that the record names** | Chosen. One bit per row removes repeats, and paging, failover and memory limits are those of any scan |

The cursor is fetched before the version is pinned, so a change can repeat but is never missed.

## Changes in SQL

| Option | Why not, or why |
|---|---|
| A view with `table_name`, `since` and the row as JSON | A filter would be mandatory, and every consumer would parse JSON |
| **`fdrepair.changes(table, cursor)` in `FROM`** | Chosen. It has the table's columns, like the command's output |
| The next cursor as a column | An empty result has none, and at 800 shards it is longer than a row |

An expired cursor first had the SQLSTATE of an expired version, `40001`, which drivers retry. A cursor that follows a pinned version would skip changes, so it is refused.

## Added columns in SQL sessions

A session caches its tables, and the shards only refused a dropped table's id. After `load --add-columns`, `SELECT *` on a pooled connection lacked the column indefinitely.

| Option | Why not, or why |
|---|---|
| Expire the cache after a second | Still stale directly after a migration, and puts the controller on the path of row reads |
| The shards refuse an old column count | A transaction and a Java handle must keep reading their columns |
| **Responses carry the column count** | Chosen: two bytes. The statement is repeated once, as after a replaced table |

## Real change streams

Debezium 3.2 read PostgreSQL 15 during 600 random transactions with deletes, changed keys, long unchanged values and a `COPY`: 1,782 events. As CSV, they gave
PostgreSQL's table in one file, shuffled, and in overlapping files with a replay. So did the same events in the layout that DMS documents, with one exception.

DMS puts `LOAD00000001.csv` beside `20270110-113401000.csv`. By name the full load came last, so without `--if-newer` it overwrote the changes, with exit code 0.
Ordering the files without the `Op` column first would miss `IncludeOpForFullLoad`, so the name decides.

## Following under faults

Five node processes took writes, loads with deletes and a new column, passes and undos, while nodes were killed 15 times and paused 5 times, and the shards were split once.
Three copies followed by `changes`, `--on-nodes` and SQL. In 254 calls none had a repeated key or part of a load, and all equalled the table at each of six checks.

## Times

2 million rows of 66 columns on three nodes that share four cores with the client. One run each, in seconds without the JVM's start.

| Operation | 100 rows | 200,000 rows |
|---|---|---|
| `load`, and its pass | 0.27 and 0.16 | 2.7 and 1.3 |
| `undo --load` | 0.14 | 2.3 |
| `changes`, before the next change | 0.18 | 2.8 |
| `changes --on-nodes` | 0.22 | 1.9 |
| `COPY` of `fdrepair.changes` | 0.11 | 2.8 |

The largest gap was the CSV writer, which made a string of each cell, and the launcher ran `changes` without the optimizing compiler. In three alternating runs, with identical output:

| | Before | After |
|---|---|---|
| `export` of all rows, the client's CPU seconds | 21.7, 24.0, 23.3 | 14.3, 14.9, 14.0 |
| The same, elapsed | 28.6, 12.0, 11.8 | 12.9, 8.4, 7.9 |
| `changes` of 200,000 rows, elapsed (both changes) | 6.4, 2.8, 2.8 | 2.0, 1.9, 1.9 |

The client still takes 100 ns per cell, and decodes each into an object. Formatting the scan's column chunks directly is the next step.
