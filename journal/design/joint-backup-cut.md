# One cut of all tables

**Problem.** A backup cut its tables in series, so it had [half of a transaction](../bugs/backup-splits-transaction.md) over two of them, and could miss a reference table.

**Why one decision suffices.** A shard prepares only once the table's prepared transactions have finished, and refuses new ones until the decision. A transaction that has prepared
earlier has therefore committed before the decision. A later one commits after it, on a shard that first asks the controller. Preparing all tables but deciding them one by one
fails, because a transaction can prepare on a decided table and commit on an undecided one. A restore uses the same command, so a recovery aborts all of its tables or none.

## Taking the locks

| Option | Result |
|---|---|
| Wait until all tables are free | Starves under pass schedules |
| Take each lock as it becomes free | One pass of an hour blocks the loads of all other tables |
| The same, but release after a timeout | My first draft. A table with frequent loads is locked again at once, for twice as long each time |
| **Wait for the oldest operation without a lock, then take the rest within a timeout that doubles** | Chosen. One long operation blocks nothing, and several still end in a cut |

## Cost

Three nodes on one loaded machine, with SeaweedFS, and one client that commits transactions over two tables. One run per release, of three backups each; the first with 3 tables stored 97 MB.

| | 0.3.0 | 0.3.1 |
|---|--:|--:|
| Longest transaction during a backup of 3 tables | 76 to 127 ms | 55 to 100 ms |
| Longest transaction during a backup of 100 tables | 104 to 251 ms | 150 to 280 ms |
| Time of a backup of 100 tables | 10.8 to 16.6 s | 11.6 to 14.2 s |
| Rows of the two tables after the restore | 2,421 and 2,422 | 2,526 and 2,526 |

The differences in time are within the machine's noise. A replica that loses its cuts now costs new cuts of all tables, so a backup tries 20 times instead of 5 per table.
