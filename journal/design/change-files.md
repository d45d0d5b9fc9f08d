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
