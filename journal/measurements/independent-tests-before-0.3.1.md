# Independent tests of 0.3.0 and of its fixes

Each tester was a model that had written none of the code, and used real processes through the users' interfaces. The machine's load was 40 to 130 on 32 cores, so narrow races had few chances.
The bugs that they found have their own entries. Nearly all came from reading the code, and not from the random drivers.

| Subject | Build | What held | Finds |
|---|---|---|--:|
| The core | 0.3.0 | 35,759 writes and 83,670 reads under 185 faults, 82 of them overlapping. The checker caught all 13 planted classes of anomaly | 6 |
| Clients and files | 0.3.0 | 291 reads of 900,000 rows and 1,563 batches under 34 faults; 496 round trips; 3,379 batches against PostgreSQL | 14 |
| The operator's tools | 0.3.0 | 278 random steps against an untouched cluster; 10,150 writes and 253 loads under 19 faults | 5 |
| Feeds, undos and purges | Fixed | 313 loads and 421 undos against a model, with Parquet and S3; 6,047 concurrent writes | 8, 2 of them regressions |
| [Repairs](seven-nights-of-customers.md) | Fixed | 32 passes satisfied `verify` | 12, 5 of them regressions |
| SQL and reads | Fixed | 19,648 writes under 22 faults, by a checker without planted errors; 1,795 expressions against PostgreSQL | 8, 3 of them regressions |
| Backups and recovery | Fixed | 25 backups on SeaweedFS under 15,280 transactions and faults, and 8 restores; 5 recoveries; 14 faults of the engine's process | 3, 2 of them regressions |

`bench/rolling_upgrade.py` passed between `a7471cfe` and `03b78604`.

## Not tested

Power loss, clock skew and corrupt disks; the admission of transactions, by anyone but its author; the Raft change for a full disk beside a dead node, outside the simulator; the review page in a browser;
Object Lock outside a mock; and every fix of these testers' finds.

## Leads

| Area | Lead |
|---|---|
| Locks | Under continuous loads and passes, a split waited 40 to 60 s for a table's lock. From reading, prepared shards refuse transactions until the deadline while another shard is unavailable |
| Reads | From reading, `scanShard` on a handle from before a split reads several children without a cut, and a transaction with a skipped change needs the controller at `COMMIT` |
| Drivers | psycopg2 stores `Decimal('1E+3')` as written. pgjdbc's `setTimestamp` has no type, so it compares bytes. Spark's `overwrite` drops the table, and then fails to create it |
| SQL | `CASE ... 1.5 ELSE 2` prints `2.0`, and a variance above 10^20 fails |
| Parquet | A pandas `Period` loads as its ordinal, and a polars `Int128` as hexadecimal, without a notice |
| Purges | Values may remain in superseded rewrites, and in the votes of a promoted shard that missed the purge of another shard's row. A repeated purge that fails for good is forgotten |
| Loads | Keys with over 4,096 events under `first`; `finalize` during a load or an undo; undos under chained rules; S3 objects that are added during a download |
| Recovery | One truncated download fails `backups --verify`, with exit code 3. `backups` hides the intact backups of a mirror that never deletes, if a later manifest does not keep them |
| Tests | `FeedModelTest` has one load per group of a rule. `bench engine pass` fails with "setting default changed the result", also in 0.3.0 |
