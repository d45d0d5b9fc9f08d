# Independent tests of 0.3.0 and of its fixes

Each tester was a model that had written none of the code, and used real processes through the users' interfaces. The machine's load was 40 to 160 on 32 cores, so narrow races had few chances.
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
| The core, with overload | `157cb8e3` | 1.3 million writes and 33,000 reads under 146 faults, on heaps of 256 MiB to 4 GiB. Each planted error was caught; four checks had none | 4 outages, 1 of them a regression |
| Clients and files | `157cb8e3` | 763 reads of changes under 23 faults; 396 loads and 247 undos against a model; 9,580 statements against PostgreSQL | 8, 6 of them in the undo |
| The operator's procedures | `157cb8e3` | Every procedure of the manual, most under load and with a fault, and backups on SeaweedFS. None of 46,263 rows was lost | 6 |
| Failure detection, locks and recovery | `52827e3f` | 534 loads, 9,713 inserts and 214 scans under 34 faults, also with mixed releases; 8 recoveries during splits | 5, 3 of them regressions |
| Feeds and SQL | `406abb28` | Parquet, S3 and `--on-nodes` loads; divided batches; 978 statements against PostgreSQL | 7, 2 of them regressions |
| [Repairs](seven-nights-of-customers.md) | `73025339` | One and three nodes gave equal logs | 7, 4 of them regressions |
| Overload, indexes and locks | `b0b5655a` | 43,000 transactional writes and 1,075 lookups under 30 faults, on small heaps | 1 regression |

That last tester also read each changed test. Most are as strict or stricter. `BusyNodeTest` no longer delays polls at a pass's start, `CsvSplitterTest` no longer draws the default escape scope, and one fixed case of a missed split became a seeded test.
Later changes of `KeyModel`, `TransactionAdmissionTest` and two tests of `trust` and protected keys have no second reader.

`bench/rolling_upgrade.py` passed from `a7471cfe` to `03b78604`, and to `02f64620`.

## Not tested

Corrupt disks; the review page in a browser; Object Lock outside a mock; HTTP and exports to S3; the incremental plans against the full one under the new conditions of directives; and the fixes of the last three testers' finds.
Power loss and clock skew were tested only [at 400 nodes](four-hundred-busy-nodes.md).

## Leads

| Area | Lead |
|---|---|
| Locks | From reading, the delay of a shared commit can hold the lock for longer than the minute that `repair` waits. A dry run of `--add-columns` once made 30 loads take 28 s. `cluster split` took over 70 s in three of four runs under two threads of faults |
| Failover | An overloaded node whose outgoing connections are blocked keeps its leaders for 13 s, and such a worker delays a pass by a minute. From reading, a controller's leader with a slow disk no longer yields while an operation is open |
| Reads | A cut of an ended version can get a spurious 40001. `split_table` takes two of the 1,024 states, and is refused only after 60 s of retries |
| Memory | From reading, a follower's prepared parts can exceed their share. One of 36 filtered sorts failed with 53200 on 256 MiB |
| SQL | A variance above 10^20 fails. `json_build_object` prints 18 fraction digits, `-2147483648` is a bigint, and `substr(x, NULL, -1)` fails |
| Files | Fixed since: [a list of Polars Int128](../bugs/parquet-period-and-int128.md), and [the order](../bugs/change-files-apply-out-of-order.md) of `c.csv` and `c-1.csv`, and of `T930` and `T1030` |
| Purges | Confirmed: values [remain in the votes](../bugs/recovery-open-cases.md) of a promoted shard that missed the purge of another shard's row |
| Loads | `finalize` during a load or an undo. Fixed since: an undo [kept a spread value](../bugs/load-undo-keeps-effects-of-chained-rules.md) under `merge` or `trust` |
| Recovery | One truncated download fails `backups --verify`, with exit code 3. `backups` hides the intact backups of a mirror that never deletes, if a later manifest does not keep them. With two of four nodes upgraded, a pass waited for over 220 s |
| Tests | `bench engine pass` fails with "setting default changed the result", also in 0.3.0 |

## After the speed changes

Three testers who wrote none of the changes had 25 to 40 minutes each, on saturated cores.

| Part | What held | Finds |
|---|---|---|
| Loads, undos, backups and recovery | 416 random CSV, `COPY` and Parquet inputs loaded as in 0.3.0. 175 loads, 34 undos and 13 restores matched a model under 37 faults, with both releases and a `finalize`. Recovery named all 196 partial transactions | Four, all fixed: file orders that went unchecked, and three regressions of the latest fixes |
| Repairs under directives, on one node | 395 of 611 combinations of case and configuration had no wrong result (model-labelled). No pass aborted | Seven, all regressions of the latest fixes, and all fixed |
| Transport, jobs and the pass, at `bdf6d4de` | 9,585 writes, 8,701 reads and 72 passes under 31 faults on 4 to 35 nodes, also with both releases. 65 indexed passes equalled full ones, and 24 totals of `verify` DuckDB's | One, open: a direct write to a closed connection logs a warning |

No tester has read the fixes of these finds. The rolling upgrade from 0.3.0 passed all stages at `eea71c2d`.

Leads:

- Both directives reverted the new email `m.brown40@` after `mbrown40@`, 6 of 6 times. Under `trust`, the correction of a rare surname against six rows was reverted at a confidence of 1.00.
- An older model of the feeds reports differences after undos. Its rule for tombstones is outdated, but that does not explain them.
- A restarted node left its cluster unready for over 90 s once, beside four other clusters. A paused delegate may forward a stale start of a job.
- Not tested: partitions, disk faults, partial TLS writes on full sockets, an index on over 32 nodes, S3, large parallel compactions, and an undo after a purge of its voters.
