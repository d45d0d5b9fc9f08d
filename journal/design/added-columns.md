# Adding columns

A feed with one new column failed the whole night. The column must appear with the load's commit, and the table must not be rewritten.

| Option | Why not, or why |
|---|---|
| An operation of its own before the load | A failed load would leave its columns |
| A mutable schema in the store | A running merge would see the count change between two loops |
| **Reopen the store when the load begins** | Chosen. Every object keeps one schema, as after a restart. Unflushed memtables are copied |

The shards take the schema of each operation's marker, and the controller changes the table's only with the commit. Between them the columns are NULL and
no client knows them, so an abort needs no step: the next marker has the old schema. A segment finds its own column count from its section count. NULL hashes
to 0, so its row hashes stay right. `ALTER TABLE ADD COLUMN` is such a load without rows.

The price is that a load with new columns sends its rows under the table's lock, and that reopening interrupts a running compaction.
