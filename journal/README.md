# Journal

Each entry has a problem, the options that were tried with their numbers, and the choice. An entry
describes its own commit, and [docs/](../docs) the present. [Acknowledgements](acknowledgements.md)
credits the sources of ideas. `journal/write-index.sh` writes this index.

## Design

- [Adding columns](design/added-columns.md)
- [Literal quotes and repeated headers in CSV](design/ambiguous-csv.md)
- [An expiry that nothing can turn against a kept backup](design/backup-expiry.md)
- [Broken links between live nodes](design/broken-links.md)
- [Bulk load and export](design/bulk-load.md)
- [Giant classes under policy `merge`](design/cascades.md)
- [Cell deltas, indexes and one compaction per shard](design/cell-deltas.md)
- [Change files, and the change feed](design/change-files.md)
- [Reading each changed cell once](design/changed-cells-once.md)
- [The class stage of policy `guarded`](design/class-stage.md)
- [Client failover and retried writes](design/client-failover.md)
- [The commit quorum](design/commit-quorum.md)
- [Smaller histories and dictionaries](design/compact-columns.md)
- [The conditions that a directive's value must meet](design/conditions-of-directives.md)
- [Least odds for each kind of repair](design/confidence-floors.md)
- [The controller's state](design/controller-catalog.md)
- [One cost function per row](design/cost-function.md)
- [Merging the screen and the count](design/count-merge.md)
- [The counter after the screen: arrays and rounds](design/counter-arrays.md)
- [CSV as people save it](design/csv-dialects.md)
- [One decision engine](design/decision-engine.md)
- [A night on a dense node](design/dense-nodes.md)
- [Failed fsyncs, unreadable pages, DNS and clocks](design/device-errors.md)
- [How many chunks a download keeps in flight](design/download-window.md)
- [Draining a node](design/draining.md)
- [A retained index that survives its process](design/durable-index.md)
- [The SQL engine in a child process](design/engine-process.md)
- [Event chains](design/event-chains.md)
- [What counts as evidence against a directive](design/evidence-against-a-directive.md)
- [Bounding the priors, and telling loads from changes](design/evidence-invariants.md)
- [The exchange between workers](design/exchange.md)
- [Fewer barriers, and work during the waits](design/fewer-barriers.md)
- [Why a table's files grow](design/file-growth.md)
- [Releasing file mappings](design/file-mappings.md)
- [The fixed cost of a job](design/fixed-cost-of-a-job.md)
- [Lookups that do not ask every shard](design/global-indexes.md)
- [The false-rule guard judges shares of groups](design/guard.md)
- [Hedging the sweep of a slow leader](design/hedged-compaction.md)
- [Hedged workers, and replay from pulled logs](design/hedging.md)
- [Checking histories](design/history-checker.md)
- [The baseline of an incremental pass](design/incremental-baseline.md)
- [The time of an index build](design/index-build-time.md)
- [Lookups by an indexed column](design/index-lookups.md)
- [The execution of the decision engine](design/inference-execution.md)
- [Fast paths and fewer rounds in inference](design/inference-fast-paths.md)
- [Invariants as conditions](design/invariants-as-conditions.md)
- [One cut of all tables](design/joint-backup-cut.md)
- [Garbage collector, compiler and thread priorities](design/jvm-settings.md)
- [Wrong rewrites in large entities and under copied keys](design/large-entities.md)
- [The undo of a load](design/load-undo.md)
- [Logical workers, copies of the index, and replay](design/logical-workers.md)
- [Lookups in rounds, beside the simple searches](design/lookup-rounds.md)
- [Lookups without a broadcast, and bounded rounds](design/lookup-routing.md)
- [One memory budget per node](design/memory-budget.md)
- [Fewer files, calls and copies in the merge](design/merge-calls-and-files.md)
- [The request latency during a merge](design/merge-latency.md)
- [Loads and Parquet exports on all cores](design/multi-core-loads.md)
- [Writes of several shards](design/multi-shard-transactions.md)
- [Near duplicates in place of key spellings](design/near-duplicates.md)
- [The digits of a numeric](design/numeric-scale.md)
- [One parser for each SQL type](design/one-parser-per-type.md)
- [Merging a night's feeds in one sweep](design/one-sweep-merge.md)
- [Online backup and restore](design/online-backup.md)
- [Telling overload from failure](design/overload-and-failure-detection.md)
- [Files that exceed the memory](design/page-faults.md)
- [Parallel reads through SQL](design/parallel-reads.md)
- [Parquet in and out](design/parquet.md)
- [Parsing CSV, COPY and Parquet](design/parsing-input.md)
- [Restarting without the reports of all voters](design/partial-reports.md)
- [Coordinating a pass](design/pass-coordination.md)
- [The priorities of a pass's threads](design/pass-priority.md)
- [Continuing without nodes that never return](design/permanent-loss.md)
- [Placing a pass's workers by the cores that are free](design/placement-by-availability.md)
- [Point reads of whole rows](design/point-reads.md)
- [Reads and writes on a prepared shard](design/prepared-shards.md)
- [Purging a row](design/purge.md)
- [How much of MicroRaft to use](design/raft-adapter.md)
- [The package of RaftService](design/raft-service-package.md)
- [The model of random passes](design/random-pass-model.md)
- [One state for every read](design/read-consistency.md)
- [Verifying what was read](design/read-verification.md)
- [Reconciling the catalog with the shards after a promotion](design/recovery-reconciliation.md)
- [Packets and wake-ups of a few requests](design/request-wake-ups.md)
- [Adding and removing nodes](design/resizing.md)
- [Resolutions, accepted decisions and provenance](design/resolutions.md)
- [Resolver assignment and split groups](design/resolver-assignment.md)
- [A restart beside a dead node](design/restart-beside-dead-node.md)
- [The retained index](design/retained-index.md)
- [Decisions, rejects and exceptions](design/review.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [One record of row changes](design/row-changes.md)
- [Row copies](design/row-copies.md)
- [Suggesting rules](design/rule-discovery.md)
- [The format of scan pages](design/scan-pages.md)
- [Rewriting the screen](design/screen-rewrite.md)
- [Segment encoding and build speed](design/segment-encoding.md)
- [Exact sequence numbers and timestamps](design/sequence-values.md)
- [One commit for concurrent loads](design/shared-commit.md)
- [The cluster simulator](design/simulator.md)
- [Splitting shards](design/splitting.md)
- [Queries in an embedded engine](design/sql-engine.md)
- [Parsing SQL without ignoring any of it](design/sql-parsing.md)
- [SQL connection pools under faults](design/sql-pools.md)
- [The SQL server's threads, speed and start-up cost](design/sql-server.md)
- [SQL transactions on buffered writes](design/sql-transactions.md)
- [Replicas that return with an old or empty disk](design/stale-disks.md)
- [Storage: a stack of immutable layers](design/storage-layers.md)
- [Finding the superseded rewrites](design/superseded-flags.md)
- [Lookups without rounds, stolen tasks, and replay](design/tasks.md)
- [Timelines and start numbers](design/timelines-and-start-numbers.md)
- [Tombstones for conditional loads](design/tombstones.md)
- [A trace of rounds and steps](design/tracing.md)
- [Admission of transactions](design/transaction-admission.md)
- [Two entities stay two, and one dependent does not overturn its key](design/two-entities.md)
- [Versions of messages and files](design/versions.md)
- [The retraction check starts at the resolvers](design/witness-probe.md)
- [Slow and lost machines](design/work-balancing.md)
- [Preparing the stage and the recheck during the votes](design/work-during-votes.md)
- [The CPU cost of replicated writes](design/write-batching.md)
- [Write history and logical time](design/write-history.md)

## Measurements

- [Costs that grew with the number of passes](measurements/ageing.md)
- [Backups on separate machines](measurements/backup-on-machines.md)
- [The baseline, v0.1.0](measurements/baseline.md)
- [What the fixes of 0.3.1 cost each command](measurements/commands-after-the-fixes.md)
- [Random statements against PostgreSQL 15](measurements/comparison-with-postgres.md)
- [Compilation during a pass](measurements/compilation-in-a-pass.md)
- [The cost of the fixes after 06095eaa](measurements/cost-of-fixes.md)
- [What the fixes of 0.3.1 cost the nightly case](measurements/cost-of-the-fixes.md)
- [CPU and memory of the count](measurements/count-speed.md)
- [The CPU time of a dirty row](measurements/cpu-per-dirty-row.md)
- [What a dense node's slow requests wait for](measurements/dense-latency.md)
- [The dense night, with row copies](measurements/dense-night.md)
- [The speed figures of 0.2.0](measurements/figures-0.2.0.md)
- [Serial steps and profiled code in a first pass](measurements/first-pass-on-many-cores.md)
- [400 busy nodes on 50 machines](measurements/four-hundred-busy-nodes.md)
- [Fuzzing the exchange messages](measurements/fuzzing.md)
- [Finding allocations outside the budget](measurements/heap-limits.md)
- [Hedging on separate machines](measurements/hedging-on-machines.md)
- [Independent tests of 0.3.0 and of its fixes](measurements/independent-tests-before-0.3.1.md)
- [The cost of inference](measurements/inference-cost.md)
- [The rounds of the inference](measurements/inference-rounds.md)
- [Removing work from the nightly inference](measurements/inference-work.md)
- [Where the merge's time goes on 64 machines](measurements/merge-on-64-machines.md)
- [The load and the merge on two cores, and on 24 machines](measurements/merge-on-two-cores.md)
- [The night of 0.3.1 on 400 machines](measurements/night-of-0.3.1-on-400-machines.md)
- [The night of 0.3.1 on 64 machines](measurements/night-of-0.3.1-on-64-machines.md)
- [The night on one machine, beside the last release](measurements/night-on-one-machine.md)
- [Runs on one machine](measurements/one-machine-runs.md)
- [What a nightly pass does per changed cell](measurements/operations-per-changed-cell.md)
- [Packing the retained index](measurements/packed-index.md)
- [The CPU time of a pass on real nodes](measurements/pass-cpu-on-real-nodes.md)
- [Checking the promises on separate machines](measurements/promise-check.md)
- [Quality after the fixes of markers and transcodings](measurements/quality-after-marker-fixes.md)
- [Quality after the eight fixes of wrong repairs](measurements/quality-after-pass-fixes.md)
- [Evidence for repair quality](measurements/quality-evidence.md)
- [A held-out timeline, written without the engine](measurements/rental-timeline.md)
- [The night on 64 machines, with replay and one sweep](measurements/replay-on-64-machines.md)
- [The CPU cost and the latency of a few requests](measurements/request-cost.md)
- [Checking growth and shrinkage](measurements/resizing-check.md)
- [Rolling restarts and upgrades on separate machines](measurements/rolling-restart-on-machines.md)
- [The runs on separate machines](measurements/scale-runs.md)
- [Bytes shipped by the screen](measurements/screen-bytes.md)
- [Placement, priorities and hedging on 64 machines](measurements/second-night-on-64-machines.md)
- [Seven nights of a customer table](measurements/seven-nights-of-customers.md)
- [Method profiles in the start-up cache](measurements/startup-cache-profiles.md)
- [Start-up time](measurements/startup.md)
- [Throughput and resident memory at ten times the load](measurements/ten-times-the-load.md)
- [The controller at 1,000 nodes](measurements/thousand-nodes.md)
- [Where the time goes on 400 machines](measurements/time-on-400-machines.md)
- [The cost of `verify`](measurements/verify.md)

## Bugs

- [Reads ran for minutes after their timeout, and blocked other requests](bugs/abandoned-reads-block-shards.md)
- [An aborted `--apply` was reported as not aborted](bugs/aborted-apply-misreported.md)
- [An aborted undo leaves the schedule off (no bug)](bugs/aborted-undo-leaves-schedule-off.md)
- [`prefer latest` cleared an id that the last pass had accepted](bugs/accepted-id-is-cleared.md)
- [An added node could adopt the map of a second cluster, which then went on serving](bugs/added-node-adopts-second-cluster.md)
- [One row with 99998 let 99999 win ties again](bugs/adjacent-default-wins-ties.md)
- [Some errors have the same table as a real change (open)](bugs/ambiguous-selected-values.md)
- [`--if-newer` ordered months as LSNs, and hexadecimal digits as exponents](bugs/ambiguous-sequence-values.md)
- [`--apply` erased an exception's changed columns](bugs/apply-forgets-changed-columns.md)
- [Conflicts under `~>` were not listed as withheld](bugs/approximate-conflicts-not-listed.md)
- [getAllAsync read its keys after it had returned](bugs/arguments-read-late.md)
- [= ANY(array) matched another key](bugs/array-element-loses-control-characters.md)
- [An autocommit `UPDATE` read before a load and wrote after it](bugs/autocommit-write-straddles-load.md)
- [`awaitPass` on a closed client invited an endless retry](bugs/await-pass-on-closed-client.md)
- [A backup failed beside a table that was replaced in a loop](bugs/backup-fails-beside-staging-table.md)
- [A backup succeeded, but could not be restored](bugs/backup-not-restorable.md)
- [A backup silently lacked a table that was dropped or replaced during its upload](bugs/backup-omits-dropped-table.md)
- [A backup had half of a transaction over two tables](bugs/backup-splits-transaction.md)
- [On full disks, a backup used up the reserve and failed with "lost the cut"](bugs/backup-uses-disk-reserve.md)
- [After an upgrade, incremental passes left violations](bugs/baseline-of-earlier-release.md)
- [Under `prefer latest`, the newest time `20270105` lost](bugs/basic-date-loses.md)
- [pgjdbc reports committed statements of a batch as failed](bugs/batch-update-counts.md)
- [A node whose port was blocked kept its leaderships](bugs/blocked-port-keeps-leaders.md)
- [After a lost node's brief return, a second loss was never rebuilt](bugs/brief-return-prevents-rebuild.md)
- [Replicas behind a broken link stored nothing, and the cluster was `Ready`](bugs/broken-link-reported-healthy.md)
- [Busy nodes counted as lost](bugs/busy-nodes-count-as-lost.md)
- [The catalog grew until it ended the controller's members](bugs/catalog-growth.md)
- [Batches of changes applied in the wrong order](bugs/change-files-apply-out-of-order.md)
- [Concurrent loads deadlocked after a new column or a split](bugs/changed-plan-deadlocks-loads.md)
- [`changes` and a large `getAll` returned half of a write of one shard](bugs/changes-divide-write-of-one-shard.md)
- [The changes after a million deletes ended their node](bugs/changes-of-many-deletes-end-node.md)
- [`check` of wide rows ended nodes](bugs/check-of-wide-rows.md)
- [check over its memory budget named no false rule](bugs/check-over-budget-omits-guards.md)
- [`check --json` over its memory budget reported zeros](bugs/check-over-budget-reports-zeros.md)
- [`chmod` or `ln` of an input failed its load](bugs/chmod-fails-load.md)
- [A start that the library check refused had already claimed the data directory](bugs/claim-before-library-check.md)
- [One class id covered two columns](bugs/class-id-covers-two-columns.md)
- [A client that outlived a restore wrote to another table](bugs/client-outlives-restore.md)
- [Clock skew moved a pass's deadline](bugs/clock-skew-moves-deadline.md)
- [A read error in the cluster directory kept a node down](bugs/cluster-directory-read-error.md)
- [New codes were refused as months in another language](bugs/code-prefixes-refused-as-months.md)
- [A feed of new codes was refused, because they can be read as dates](bugs/codes-refused-as-dates.md)
- [Combined events exceeded the row limit or the heap](bugs/combined-events-end-node.md)
- [COMMIT changed the table that replaced its target](bugs/commit-ignores-replaced-table.md)
- [A common marker won a tie against a real value](bugs/common-marker-wins-tie.md)
- [`cluster stop` failed after two concurrent starts](bugs/concurrent-cluster-start.md)
- [Two local clusters that started together chose the same ports](bugs/concurrent-clusters-share-ports.md)
- [Two concurrent first starts created the cluster twice](bugs/concurrent-first-start.md)
- [Two concurrent `CREATE INDEX` statements with one name both succeeded](bugs/concurrent-index-names.md)
- [Concurrent passes aborted each other on memory](bugs/concurrent-jobs-abort.md)
- [Thirty concurrent loads committed one by one](bugs/concurrent-loads-commit-one-by-one.md)
- [Concurrent scans after upserts, and concurrent undos, ended nodes](bugs/concurrent-merges-exhaust-heap.md)
- [Concurrent sorts failed each other](bugs/concurrent-sorts-fail-each-other.md)
- [A conditional write ended its replicas at every replay](bugs/conditional-write-crash-loop.md)
- [Confirmed backups were destroyed](bugs/confirmed-backups-destroyed.md)
- [A writer could hide a violation from every pass](bugs/constructed-collision-hides-violation.md)
- [A pass's copies outvoted their own source](bugs/copies-outvote-their-source.md)
- [COPY FROM in a transaction reverted a committed pass](bugs/copy-commits-over-newer-version.md)
- [COPY dropped a row that equals the header](bugs/copy-drops-row-equal-to-header.md)
- [A restored copy wrote into its original through an empty replacement](bugs/copy-joins-empty-replacement.md)
- [An idle SQL connection retained its largest CopyData message](bugs/copy-retains-native-memory.md)
- [A feed's correction was reverted to the stored typo](bugs/correction-loses-to-stored-typo.md)
- [HTTP and SQL took new credentials before the restart](bugs/credentials-read-after-start.md)
- [CSV output changed cells](bugs/csv-output-changes-cells.md)
- [A cursor that was fetched after `split_table` skipped changes for good](bugs/cursor-after-splits-skips-changes.md)
- [A change cursor outlived a recovery or a restore of the directories](bugs/cursor-outlives-its-history.md)
- [A cursor skipped the rows of a cancelled FETCH](bugs/cursor-skips-rows-after-failure.md)
- [A cursor returned rolled-back rows](bugs/cursor-survives-rollback.md)
- [One customer got another's name, date of birth or id](bugs/customer-gets-anothers-identity.md)
- [A parallel read returned internal bytes as an added column](bugs/cut-lacks-added-column.md)
- [Zeroed pages in the retained index ended a node](bugs/damaged-index-ring.md)
- [One row in a new date format let the next feed duplicate the table](bugs/date-feed-duplicates-table.md)
- [`date_trunc` merged the two hours at the end of daylight saving time](bugs/date-trunc-in-repeated-hour.md)
- [Respelled dates are inserted again if their column resembles codes (partly fixed)](bugs/dates-accepted-as-codes.md)
- [One decision covered different repairs](bugs/decision-covers-different-repairs.md)
- [No pass could commit under a legal rules file](bugs/decision-exceeds-command-limit.md)
- [Decision ids repeat across passes (no bug)](bugs/decision-id-repeats.md)
- [`declare-lost` reported no loss although its only witness was an old copy](bugs/declare-lost-accepts-old-copy.md)
- [The default SKU 99999 replaced real SKUs and their prices](bugs/default-key-replaces-real-keys.md)
- [A default key won ties without any directive](bugs/default-key-wins-a-tie.md)
- [A delayed abort ended a later apply of the same pass](bugs/delayed-abort-ends-apply.md)
- [A delayed administrative request ran twice after 256 later ones](bugs/delayed-command-runs-twice.md)
- [A delayed `replace-node` request reverted a later move](bugs/delayed-replacement-reverts-move.md)
- [A delayed `rules set` with unchanged text reverted later rules](bugs/delayed-unchanged-rules.md)
- [A delayed first attempt of a write applied twice](bugs/delayed-write-applies-twice.md)
- [The delete flag 1.0 overwrote a row with NULLs](bugs/delete-flag-as-float.md)
- [A deleted pass's log stayed on an idle cluster](bugs/deleted-log-stays-on-disk.md)
- [A deleted sealed log counted as corrupt](bugs/deleted-sealed-log-counts-as-corrupt.md)
- [Deleting passes started a scheduled pass at once](bugs/deletion-starts-scheduled-pass.md)
- [A shell pattern loaded the superseded files of a Delta table](bugs/delta-files-by-pattern.md)
- [A statement that was described before Bind got 26000 after its table was re-created](bugs/describe-uses-dropped-table.md)
- [A determinant that was written during `reject` was compared with the wrong value](bugs/determinant-written-during-reject.md)
- [`prefer` overwrote the rows of keys such as `99999`](bugs/directive-overwrites-marker-key.md)
- [One edit overwrote 999 customers with a default phone](bugs/directive-overwrites-placeholder-group.md)
- [`prefer latest` and `trust` spread typos, formats and other customers' values](bugs/directive-spreads-errors.md)
- [Directives reverted real changes that look like errors](bugs/directives-revert-real-changes.md)
- [Three fixes for lost writes had no full test](bugs/directory-fsync-after-kill.md)
- [A feed was refused when an order reached line 10](bugs/dotted-key-refused.md)
- [An open view of a dry run changed after a reject](bugs/dry-run-view-changes.md)
- [Dry runs and rejects postponed the schedule without limit](bugs/dry-runs-postpone-schedule.md)
- [A correct edit was reverted, or half of it](bugs/edit-half-reverted.md)
- [An edited host replaced a shard by an empty one](bugs/edited-host-changes-placement.md)
- [An edited move to a similar, rare zip left an address that no row had](bugs/edited-move-loses-rare-zip.md)
- [An indexed pass failed its recheck after a split key had lost all of its rows](bugs/emptied-split-key-fails-recheck.md)
- [Three emptied nodes formed a second cluster](bugs/empty-founders-form-second-cluster.md)
- [An empty gzip part failed the load of a directory](bugs/empty-gzip-part.md)
- [`--encoding` wrote other characters](bugs/encoding-substitutes-characters.md)
- [A Polars enum could not be merged with its pandas copy](bugs/enum-beside-categorical-refused.md)
- [Parts with equal nested duration units were refused](bugs/equal-duration-units-refused.md)
- [A follower acknowledged an entry after an `Error` in its flush](bugs/error-in-flush-acknowledged.md)
- [With `--escape`, two literal quotes merged the rows between them](bugs/escape-disables-quote-check.md)
- [Under `--escape`, a CR was misread or miscounted](bugs/escaped-carriage-return.md)
- [Under `--escape`, a TSV file with a multi-line cell was refused](bugs/escaped-tsv-cell-refused.md)
- [Deleting one exception ended the controller's leader](bugs/exception-deletion-reads-all.md)
- [Lead: an exception could end a node's heartbeats](bugs/exception-ends-heartbeats.md)
- [An exception ignored the determinant of a later rule](bugs/exception-ignores-later-determinant.md)
- [`EXCLUDED` in a condition was reported as a missing table](bugs/excluded-in-condition.md)
- [A row was rewritten under a rule from which it is exempt](bugs/exempt-row-rewritten.md)
- [Exempt rows made a valid key a placeholder](bugs/exempt-rows-in-counts.md)
- [explain showed trust weights as counts](bugs/explain-counts-weights.md)
- [A CSV export lost U+FEFF at the start of its first column's name](bugs/export-column-with-byte-order-mark.md)
- [The header of a CSV export was misread](bugs/export-header-misread.md)
- [An export with a row over 3 MiB could not be loaded](bugs/export-of-large-row.md)
- [The parts of an export were refused when loaded one by one](bugs/export-parts-refused.md)
- [`export --on-nodes` wrote to a directory that systemd deletes](bugs/export-to-private-tmp.md)
- [One failed `access` call emptied a replica](bugs/failed-access-empties-shard.md)
- [A failed backup disclosed S3 credentials](bugs/failed-backup-discloses-credentials.md)
- [A running node with a failed disk was never rebuilt](bugs/failed-disk-never-rebuilt.md)
- [One failed thread creation stopped an executor for good](bugs/failed-thread-creation.md)
- [The fallback never ended](bugs/fallback-never-ends.md)
- [The fallback overwrote cells with an exception](bugs/fallback-rewrites-exceptions.md)
- [A pass claimed that no repair exists](bugs/false-no-repair.md)
- [The name of a file's directory overwrote stored cells](bugs/file-directory-overwrites-cells.md)
- [The undo of one file discarded another file's changes](bugs/file-undo-discards-other-file.md)
- [Loads left out files silently or for a false reason](bugs/files-left-out.md)
- [Rows with filled dependents made a default key an accepted one](bugs/filled-rows-count-as-accepted.md)
- [An edit to `BrawickkeL` spread as a restored capital](bugs/final-capital-spreads.md)
- [`cluster upgrade finalize` turned off the backup schedule of a cluster that had moved](bugs/finalize-ends-backup-schedule.md)
- [A typo in a word's first letter spread under a directive](bugs/first-letter-typo-spreads.md)
- [A wrong phone in the first load moved another household](bugs/first-load-trusts-wrong-cells.md)
- [Some float parameters had another text than in PostgreSQL](bugs/float-parameter-text.md)
- [Uncommon shapes, unlisted markers and corrupted copies](bugs/form-of-a-value.md)
- [A former process whose address another machine has taken does not exit (open)](bugs/former-process-at-same-address.md)
- [A former process at its replacement's address created a fence that lost writes](bugs/former-process-creates-fence.md)
- [The report of a replaced node's former process let one lost disk lose writes](bugs/former-process-loses-writes.md)
- [The former process of a replaced node hid the death of its replacement](bugs/former-process-reported-up.md)
- [CSV output had formulas without a notice](bugs/formula-in-csv.md)
- [Four placeholder keys disabled the guard against overwriting their rows](bugs/four-placeholders-disable-guard.md)
- [Under `from`, a reformatted row with one outdated cell lost its key](bugs/from-erases-key-of-outdated-row.md)
- [Under `from`, upper-cased or padded rows lost their key](bugs/from-erases-key-of-reformatted-row.md)
- [`from` turned off the detection of placeholders](bugs/from-overwrites-placeholder-group.md)
- [Under `from`, a row with the key of a similar entity was overwritten](bugs/from-overwrites-similar-entity.md)
- [A replica that a full disk has stopped waited for a dead node](bugs/full-disk-beside-dead-node.md)
- [A node with a completely full disk was never rebuilt](bugs/full-disk-never-rebuilt.md)
- [A load that did not fit stopped a node's replicas for good](bugs/full-disk-stops-replicas.md)
- [Scans failed after a load that just fitted (fixed up to a size)](bugs/full-disks-stop-scans.md)
- [The build of a small global index saturated 400 nodes](bugs/global-index-build-connects-all-nodes.md)
- [After a recovery, a global index missed rows](bugs/global-index-misses-recovered-rows.md)
- [A copy of a grown cluster kept the backup schedule, and deleted its original's backups](bugs/grown-copy-keeps-backup-schedule.md)
- [A handle read and overwrote the wrong column after a restore of the directories](bugs/handle-outlives-its-columns.md)
- [Abandoned TLS handshakes kept the first merge from ending](bugs/handshakes-collapse-merge.md)
- [The history check could not run on 400 nodes](bugs/history-check-opens-too-many-connections.md)
- [A disk that hung during a pass blocked it until its timeout](bugs/hung-disk-blocks-pass.md)
- [A node with a hung disk stayed `up`, and as the controller's leader stopped all passes](bugs/hung-disk-reported-healthy.md)
- [`prefer latest` cleared the id 11111 if nearly no other key had a history](bugs/id-with-only-history-is-cleared.md)
- [An identical feed or upsert ended an exception](bugs/identical-feed-ends-exception.md)
- [`--if-newer` skipped a row and counted it as loaded](bugs/if-newer-unreported-skip.md)
- [Reference rows with an ignored key aborted every pass](bugs/ignored-reference-key-aborts-pass.md)
- [An ignored value won after a detach in its group](bugs/ignored-value-wins-after-detach.md)
- [An ignored value won against another ignored one](bugs/ignored-value-wins-against-another.md)
- [An ignored value or a marker beat six real values](bugs/ignored-value-wins.md)
- [An index build had no timeout](bugs/index-build-without-timeout.md)
- [An interrupted write threw ABORTED and was applied](bugs/interrupted-change-reports-aborted.md)
- [An interrupted scan kept its table version](bugs/interrupted-scan-leaks-pin.md)
- [Bytes that are not UTF-8 made every export unrestorable](bugs/invalid-utf8-cell.md)
- [A pass under `is null` aborted although a repair exists](bugs/is-null-aborts-repairable-pass.md)
- [A pass marked a live row as deleted](bugs/is-null-fill-deletes-live-row.md)
- [A deletion date that had lost its vote marked 50 live rows as deleted](bugs/is-null-spreads-deletion-date.md)
- [A changed key lost its unchanged cell](bugs/key-change-with-placeholder.md)
- [The key check exhausted the heap of small nodes](bugs/key-check-exhausts-heap.md)
- [An `UPDATE` of 300 keys was refused as larger than 3 MiB](bugs/key-list-exceeds-write-limit.md)
- [A feed with keys in another notation duplicated every row](bugs/key-spelling-duplicates-rows.md)
- [A key without its trailing zero became another row](bugs/key-without-trailing-zero.md)
- [A write by key ignored the state of its subquery, its cells, and its split](bugs/keyed-write-leaves-its-cut.md)
- [One group with long values in many columns ended nodes](bugs/large-group-summary-ends-nodes.md)
- [A change of a shard's leader restarted verify](bugs/leader-change-restarts-verify.md)
- [A leader's missing file blocked a follower](bugs/leader-misses-file.md)
- [A leader with a nearly full disk kept leading](bugs/leader-with-full-disk.md)
- [Two literal quotes can merge the rows between them](bugs/literal-quotes-in-csv.md)
- [A repeated load attempt read a changed input for some shards](bugs/load-attempt-rereads-changed-input.md)
- [A load committed a mix of two versions of a file](bugs/load-mixes-file-versions.md)
- [A load of over an hour lost its first segments](bugs/load-outlives-file-lease.md)
- [The undo of a load kept cleared keys, and values that had spread through chained rules](bugs/load-undo-keeps-effects-of-chained-rules.md)
- [The undo of a load miscounted the voters that were gone](bugs/load-undo-miscounts-missing-voters.md)
- [The undo of a load kept spread values, and reverted cells that were not its own](bugs/load-undo-misjudges-rewrites.md)
- [Counts, provenance and the view of rewrites were wrong after the undo of a load](bugs/load-undo-misreported.md)
- [Undoing several loads wrote an undone load's value back](bugs/load-undo-restores-undone-value.md)
- [The undo of a load reverted the repair of a trusted row](bugs/load-undo-reverts-repair-of-trusted-row.md)
- [The queue for locks starved a backup](bugs/lock-queue-starves-backup.md)
- [Waiting for a table's lock filled the controller's log, in no order](bugs/lock-waiters-flood-the-log.md)
- [A log or decision reader that outlived a restore read another pass](bugs/log-reader-outlives-restore.md)
- [`cluster start` sometimes reported a log record instead of a node's error](bugs/log-record-hides-exit-reason.md)
- [`log` wrote cells that are not UTF-8 without a message](bugs/log-writes-invalid-utf8.md)
- [A pass on many long cells aborted on memory, or ended nodes](bugs/long-cells-abort-pass.md)
- [A row with typos along a chain of rules was erased](bugs/long-chain-erases-row.md)
- [One history of over 24 prices among short ones aborted a pass](bugs/long-history-among-short-ones-aborts.md)
- [Long merges or undos could stop the writes to other tables](bugs/long-merges-starve-compactions.md)
- [A pass on long primary keys ended its node](bugs/long-primary-keys-end-pass.md)
- [A pass after an upsert of long values ends a node that has a retained index](bugs/long-upsert-beside-retained-index.md)
- [A value of over 512 bytes hid a repeated load](bugs/long-value-hides-repeated-load.md)
- [One group whose distinct values exceed the heap ended a node](bugs/long-variants-end-node.md)
- [A pass aborted if a long value won a large group](bugs/long-winner-aborts-pass.md)
- [An index lookup became a scan after a change of leader or a compaction](bugs/lookup-declines-after-split.md)
- [A local node adopted invalid TLS files](bugs/loopback-node-adopts-invalid-tls-files.md)
- [A lossy copy replaced a long original](bugs/lossy-copy-of-long-value.md)
- [Three lost messages ended the wait for a pass](bugs/lost-polls-end-wait-for-pass.md)
- [Maintenance approved a stop that ended all writes](bugs/maintenance-ignores-inactive-replicas.md)
- [One malformed line disables the check for literal quotes](bugs/malformed-line-disables-quote-check.md)
- [Many moves to one similar zip kept the new street and the old zip](bugs/many-moves-to-one-zip-are-halved.md)
- [With many tables, a load id was forgotten after four loads](bugs/many-tables-evict-load-id.md)
- [Many wide tables ended nodes](bugs/many-tables.md)
- [An exception outlived a change of a later rule's determinant](bugs/mark-misses-change-during-reject.md)
- [The category Unknown was erased instead of one wrong dependent](bugs/marker-category-erased.md)
- [A marker in a composite key merged addresses](bugs/marker-in-composite-key-merges-addresses.md)
- [Customers whose phone was a marker got one another's addresses](bugs/marker-key-merges-addresses.md)
- [Markers and corrupted copies under `prefer`, and legacy charsets](bugs/markers-and-copies-under-prefer.md)
- [A memtable updated a mark that an earlier write had ended](bugs/memtable-updates-ended-mark.md)
- [`merge` aborted on a class of ten long values](bugs/merge-of-long-values-aborts.md)
- [`merge` aborted on many groups of long values](bugs/merge-of-many-long-groups-aborts.md)
- [Policy merge overwrote cells with an exception](bugs/merge-rewrites-exceptions.md)
- [A lost machine stopped a merge, and a silent node delayed a snapshot](bugs/merge-waits-for-lost-machine.md)
- [00:00:00 was taken for a missing value](bugs/midnight-is-a-missing-value.md)
- [NULL, a zero date or a lossy copy replaced a real value](bugs/missing-value-replaces-real-one.md)
- [A release that was extracted over 0.2.0 claimed the data directory, and then failed](bugs/mixed-releases-claim-directory.md)
- [During an upgrade, the undo of two loads kept the first one's values on some shards](bugs/mixed-releases-undo-keeps-bad-values.md)
- [A month that was respelled as its first day or as a number was inserted again](bugs/month-keys-duplicate-rows.md)
- [A move whose row lacked the email got the old address's unit](bugs/move-keeps-old-unit.md)
- [A move with one further error kept its street and lost its zip](bugs/move-with-one-error-mixes-addresses.md)
- [A copy at a retired address acknowledged the original's writes](bugs/moved-copy-accepts-outdated-clients.md)
- [A moved disk of an earlier release marked its cluster as restored](bugs/moved-disk-counts-as-restore.md)
- [A node whose configured peers had all moved never joined](bugs/moved-peers-isolate-node.md)
- [One killed node made a shard unreachable during a resize](bugs/moves-beside-dead-node-hide-leader.md)
- [Valid files with two-line addresses were refused](bugs/multiline-addresses-refused.md)
- [A TSV cell of two lines is refused before empty columns](bugs/multiline-cell-before-empty-columns.md)
- [A namesake with a wrong phone moved a household](bugs/namesake-moves-household.md)
- [Nested builder permits deadlocked](bugs/nested-builder-permits-deadlock.md)
- [A new value of eight customers erased their ids](bugs/new-common-value-erases-ids.md)
- [A new email confirmed a wrong zip or phone](bugs/new-email-confirms-wrong-key.md)
- [A new controller leader restarted `--timeout`](bugs/new-leader-restarts-timeout.md)
- [A new order with a new address lost its customer id](bugs/new-order-loses-customer.md)
- [Four keys with one new text abort every later pass (open)](bugs/new-text-aborts-every-pass.md)
- [A new apartment in seven of eight rows was reverted](bugs/new-unit-in-most-rows-reverted.md)
- [A missing surname won together with a new phone](bugs/newest-gap-erases-surname.md)
- [Under prefer latest, the newest value lost at full confidence](bugs/newest-value-loses-unreviewed.md)
- [A closed node still wrote a file](bugs/node-writes-after-close.md)
- [Literal quotes before an empty field merged the rows of a TSV file](bugs/null-disables-quote-check.md)
- [Three loaded NULLs erased a first email that a client had entered](bugs/nulls-revert-first-email-edit.md)
- [A number in a name column erased the row's id](bugs/number-in-name-erases-id.md)
- [A numeric was stored with other digits after an array, `CASE` or `VALUES`](bugs/numeric-changes-scale.md)
- [Dates before 1900 or subtotal rows let a feed insert stored dates again](bugs/old-dates-disable-date-check.md)
- [Old disks on a group's former nodes elected a second leader](bugs/old-disks-form-second-group.md)
- [Deleting an undone pass of 0.2.0 made the undo's log unreadable](bugs/old-undo-log-unreadable.md)
- [`load --on-nodes` omitted half of two machines' rows after `replace-node`](bugs/on-nodes-after-replacement.md)
- [`load --on-nodes` refused an export of which one node had no part](bugs/on-nodes-export-without-part.md)
- [`load --on-nodes` omitted an old file when a new one arrived](bugs/on-nodes-listings-differ.md)
- [`load --on-nodes` refuses a line number](bugs/on-nodes-refuses-line-numbers.md)
- [`load --on-nodes` omitted the parts of a larger cluster](bugs/on-nodes-surplus-parts.md)
- [One pair of codes let feeds duplicate a table](bugs/one-code-pair-disables-key-check.md)
- [A single node without a replica's directory answered as if it were empty](bugs/only-replica-missing.md)
- [Variants that broke the first fixes of the wrong-answer bugs](bugs/open-variants.md)
- [Checks for ambiguous feeds refused ordinary ones](bugs/ordinary-feeds-refused.md)
- [`--output /dev/stdout >> FILE` replaced the file](bugs/output-behind-descriptor.md)
- [Commands exited with 0 when their output was lost](bugs/output-error-ignored.md)
- [An output directory failed after all the work](bugs/output-fails-after-work.md)
- [Under overload, writes that were never executed got OUTCOME_UNKNOWN](bugs/overload-gives-unknown-outcome.md)
- [Overloaded leaders were replaced, and the controller kept moving](bugs/overloaded-leaders-are-replaced.md)
- [A rewrite of an inserted cell was not counted as a client edit](bugs/overwritten-insert-not-counted.md)
- [New codes are refused if the stored codes are valid dates](bugs/padded-codes-refused-as-dates.md)
- [A space in the name of a key column disabled the key checks](bugs/padded-name-skips-key-checks.md)
- [Two stray quotes and one space merged two rows](bugs/padded-row-between-stray-quotes.md)
- [A named pandas index was left out without a notice](bugs/pandas-range-index.md)
- [With one node down, staging long values ended a second node](bugs/parallel-staging-ends-node.md)
- [An output behind `absent/..` overwrites an input](bugs/parent-segment-overwrites-input.md)
- [`run` reordered categories, and merged parts with conflicting Arrow types](bugs/parquet-categories.md)
- [Parquet dates were stored as other dates](bugs/parquet-dates-misread.md)
- [A Parquet file with an Arrow `decimal32` or `decimal64` column is refused](bugs/parquet-decimal64-refused.md)
- [Merging Parquet parts changed floats, and dropped types](bugs/parquet-merge-changes-values.md)
- [A valid Parquet file with long cells ended the node that read it](bugs/parquet-pages-exceed-estimate.md)
- [Equal values in two Parquet parts had different texts](bugs/parquet-parts-equal-values.md)
- [Periods of pandas loaded as numbers, and 128-bit integers of Polars as bytes](bugs/parquet-period-and-int128.md)
- [`run` writes a fraction into a `timestamp[s]` column](bugs/parquet-seconds-truncated.md)
- [`export --on-nodes` of long cells to Parquet ended nodes](bugs/parquet-statistics-exhaust-heap.md)
- [Equal structs are violations if Parquet parts order their fields differently](bugs/parquet-struct-field-order.md)
- [`run` replaces a Parquet part's time zone with UTC](bugs/parquet-time-zone-lost.md)
- [`run` wrote values that overflow their Parquet column, or rounded them](bugs/parquet-value-overflow.md)
- [Loading one Hive partition omitted its column](bugs/partition-directory-loses-column.md)
- [Deleting passes removed the metric of the last repair](bugs/pass-age-metric-disappears.md)
- [Passes grew a row until its compaction ended nodes](bugs/pass-grows-row.md)
- [A pass on a wide table after an upsert aborted or ended its node](bugs/pass-on-wide-upserts-ends-node.md)
- [repairTable threw UNAVAILABLE and its pass committed](bugs/pass-reports-unavailable-and-commits.md)
- [The undo of a pass wrote the values of an undone load again](bugs/pass-undo-restores-undone-load.md)
- [Four ways in which a pass lost its attempt or its index](bugs/passes-that-lost-an-attempt.md)
- [A deposed controller leader released versions that clients still pinned](bugs/paused-leader-releases-pinned-version.md)
- [After a restore at other addresses, `pgpass` named the former ones](bugs/pgpass-after-restore.md)
- [A proxy lost its `pgpass` lines when a node moved](bugs/pgpass-loses-proxy-lines.md)
- [In a reader's directory, `pgpass` gave another server's password to the nodes](bugs/pgpass-takes-foreign-password.md)
- [`pgpass` took another program's `*:*:*:admin:` line for one of 0.2.0](bugs/pgpass-takes-foreign-wildcard.md)
- [`pgpass` lost another server's wildcard line, and kept outdated passwords](bugs/pgpass-wildcard-and-changed-password.md)
- [A placeholder makes dates LSNs](bugs/placeholder-makes-dates-lsns.md)
- [Beside four unrecognised placeholders, a default key followed the directive](bugs/placeholders-make-default-key-a-history.md)
- [After the remedy that the placement error named, a node stayed recovering](bugs/placement-remedy-leaves-replicas.md)
- [A price history lost its key under prefer latest](bugs/prefer-latest-erases-key.md)
- [The older row won in a column of mixed time units](bugs/prefer-latest-mixed-units.md)
- [`prefer latest` overwrote the rows of a default key](bugs/prefer-latest-overwrites-default-key.md)
- [Prepared parts of large transactions exhausted the heap](bugs/prepared-parts-exhaust-heap.md)
- [`[^[:print:]]` matched every letter outside ASCII](bugs/print-class-erases-letters.md)
- [Two entities that shared a protected key were merged](bugs/protected-key-merges-entities.md)
- [A purged value stayed in other rows' superseded rewrites](bugs/purge-keeps-superseded-rewrite.md)
- [A purged value stayed in a guard's message and in a dry run's log](bugs/purge-keeps-truncated-and-proposed-values.md)
- [A purge deleted an unrelated resolution](bugs/purge-matches-text-in-any-column.md)
- [The purge of a 7 MB row ended each leader of the controller](bugs/purge-of-large-row-ends-controller.md)
- [A follower with a full disk kept a purged value](bugs/purge-on-full-disk-keeps-value.md)
- [A purge redacted other values with the same first 128 bytes](bugs/purge-redacts-common-prefix.md)
- [A purge reported success for a mistyped key, and a failed one had deleted resolutions](bugs/purge-reports-wrong-outcome.md)
- [A reader's queries ended nodes](bugs/queries-end-nodes.md)
- [A query ignored its timeout, failed another session's, or filled the disk](bugs/query-ignores-its-limits.md)
- [Rules did not match a quoted header with a trailing space](bugs/quoted-header-breaks-rules.md)
- [Raft errors in a run with disk faults (no bug)](bugs/raft-errors-after-disk-faults.md)
- [`random()` was drawn more or less often than in PostgreSQL](bugs/random-drawn-too-often-or-too-seldom.md)
- [`bench --nightly` could not load the workload `random`](bugs/random-workload-load-timeout.md)
- [Date keys in less common formats were inserted again](bugs/rare-date-formats.md)
- [A majority of 12:3 in a rare format lost](bugs/rare-format-majority-loses.md)
- [getAll, count and scan ignored withTimeout](bugs/reads-ignore-timeout.md)
- [`cluster status` said `Ready` for a node that had just been wiped](bugs/ready-after-disk-replacement.md)
- [A lost node's replicas went to a full disk, and stayed there](bugs/rebuild-waits-for-full-substitute.md)
- [Lead: an indexed pass could miss swapped cells](bugs/recheck-misses-swapped-cells.md)
- [A line with millions of fields ended a node](bugs/record-of-many-fields-ends-node.md)
- [A survivor that had missed a split lost all rows of its shard](bugs/recovery-after-missed-split.md)
- [`cluster recover` failed if a survivor had not heard of a split's new shards](bugs/recovery-fails-beside-new-shards.md)
- [After a recovery, tables that the catalog lacked accepted writes](bugs/recovery-leaves-unlisted-tables.md)
- [A recovery did not name the transactions that it left partial](bugs/recovery-names-no-partial-transaction.md)
- [What a recovery still cannot know or restore](bugs/recovery-open-cases.md)
- [A recovery removed a committed column](bugs/recovery-removes-committed-column.md)
- [A promoted controller ran a finished restore again, and hid the table's later writes](bugs/recovery-repeats-finished-restore.md)
- [A recovery brought purged rows back, and prevented later purges](bugs/recovery-restores-purged-rows.md)
- [A recovery took a starting node for a lost or an empty one](bugs/recovery-takes-starting-node-as-lost.md)
- [A reference value was refused although the column held its float](bugs/reference-float-refused.md)
- [A marker in a reference table overwrote correct cells](bugs/reference-marker-overwrites-value.md)
- [check was silent about a reference table that matches no row](bugs/reference-matches-no-row.md)
- [A reference with ordinary timestamps matched no Parquet row](bugs/reference-timestamp-ignored.md)
- [A refused statement after `BEGIN` in one query left autocommit on](bugs/refusal-after-begin-autocommits.md)
- [A refused --apply reported an unknown outcome](bugs/refused-apply-reports-unknown-outcome.md)
- [The statements after a refused BEGIN committed one by one](bugs/refused-begin-autocommits.md)
- [Two refused loads in one commit delayed the next loads](bugs/refused-loads-delay-later-ones.md)
- [A refused start marked the whole cluster as restored](bugs/refused-start-counts-as-restore.md)
- [`reject` restored a value in a row that had moved to another group](bugs/reject-after-determinant-change.md)
- [`reject` claimed an exception that it had not recorded](bugs/reject-claims-missing-exception.md)
- [`reject` on a dry run ended the controller's leader](bugs/reject-holds-all-keys.md)
- [`reject` restored a cell whose determinant a load had changed](bugs/reject-ignores-loaded-determinant.md)
- [`reject` exempted a cell in a group that its pass never saw](bugs/reject-ignores-third-determinant-value.md)
- [`reject` ignored an undo of the determinant](bugs/reject-ignores-undone-determinant.md)
- [A reject that restored nothing removed a committed decision from the review](bugs/reject-in-dry-run-hides-committed-decision.md)
- [`reject` misjudged whether a determinant had changed](bugs/reject-misjudges-determinant.md)
- [`reject` missed two changes of a determinant after a repeated load](bugs/reject-misses-change-after-repeated-load.md)
- [After an upgrade, `reject` missed a later rewrite of a determinant](bugs/reject-misses-legacy-rewrite.md)
- [`reject` guessed at histories of 06095eaa, and the catalog listed a released snapshot](bugs/reject-on-legacy-history.md)
- [`reject` restored half a decision](bugs/reject-restores-half-a-decision.md)
- [`reject` reverted a write of the repaired value](bugs/reject-reverts-confirming-write.md)
- [`reject` skipped the fill of a NULL that was undone and repeated](bugs/reject-skips-repeated-null-fill.md)
- [`reject` skipped a rewrite that was undone and repeated](bugs/reject-skips-repeated-rewrite.md)
- [After an upgrade, `reject` skipped cells in rows that the earlier release had compacted](bugs/reject-skips-upgraded-rows.md)
- [Five rejects released the snapshots of the latest repair](bugs/rejects-release-snapshots.md)
- [A node that rejoined with old workers aborted its pass](bugs/rejoined-node-with-old-workers.md)
- [A customer got the national id of a spouse, namesake or neighbor](bugs/relative-gives-national-id.md)
- [`cluster remove-node` reported an unknown outcome at 400 nodes](bugs/removal-outlasts-its-timeout.md)
- [The determinant of a removed rule ends an exception (no bug)](bugs/removed-rule-ends-exception.md)
- [A majority with reordered words lost](bugs/reordered-majority-loses.md)
- [Reordering the lines of a rules file turned the schedule off](bugs/reordered-rules-disable-schedule.md)
- [One backup could fill two of the `--keep` slots](bugs/repeated-backup-fills-two-slots.md)
- [A repeated edit of a zip was reverted each time](bugs/repeated-edit-outvoted.md)
- [A repeated CSV header became a row without a notice](bugs/repeated-header.md)
- [An insert with a repeated key conflicted with itself](bugs/repeated-key-conflicts-with-itself.md)
- [A repeated purge deleted a row that was written after the promotion](bugs/repeated-purge-deletes-new-row.md)
- [A repeated purge that aborted was forgotten](bugs/repeated-purge-forgotten.md)
- [Several repeated wrong values erased correct keys](bugs/repeated-wrong-values-erase-keys.md)
- [`replace-node` without `--address` moved a node back to a retired address](bugs/replace-node-reverts-address.md)
- [A deleted row returned after its tombstone was replaced or left stale](bugs/replaced-tombstone-admits-late-event.md)
- [A replay differed from its logs on 24 machines](bugs/replay-differs-on-large-clusters.md)
- [Some replays differed from their logs](bugs/replay-order-depends-on-earlier-reads.md)
- [After an upgrade, the controller claimed a snapshot that the shards had released](bugs/replay-revives-snapshot.md)
- [A resize cost a pass its attempts, and then aborted it](bugs/replica-move-costs-pass-attempts.md)
- [A request was parsed before its objects were charged](bugs/request-parsed-before-charged.md)
- [A resize waited up to 15 minutes for the leaders of slow nodes](bugs/resize-waits-for-slow-nodes.md)
- [A resolution or a reference table silently stopped applying](bugs/resolution-or-reference-stops-applying.md)
- [Three respellings of keys doubled a table](bugs/respelled-keys-without-unique-column.md)
- [A restart directly after `replace-node --address` left the cluster down](bugs/restart-after-replace-node.md)
- [Shards wait after a restart within 4 s of another node's death (fixed for a killed process; open for a lost machine)](bugs/restart-before-fence.md)
- [A restart beside a node with a hung disk stopped their common groups](bugs/restart-beside-hung-disk.md)
- [After a restart of all nodes, none found the controller's leader](bugs/restart-loses-moved-controller.md)
- [A trial restore succeeded on a backup that could not be restored](bugs/restore-accepts-damaged-backup.md)
- [A copy with one node at a retired address never started](bugs/restore-at-former-address.md)
- [A restore expired tombstones, also those of other tables](bugs/restore-expires-tombstones.md)
- [A backup that was unpacked over the data directories restored only some shards](bugs/restore-over-directory.md)
- [A restore succeeded without its table, or with another cluster's rows](bugs/restore-reports-wrong-result.md)
- [A copy that was restored at retired addresses was redirected to the original](bugs/restored-copy-changes-original.md)
- [A restored deletion date cleared 51 valid accounts](bugs/restored-deletion-date-clears-accounts.md)
- [A reader's open cuts exhausted the nodes' memory](bugs/retained-cuts-exhaust-memory.md)
- [The responses of ended clients accumulated on every replica](bugs/retained-write-responses.md)
- [Retries and probes added to an overload](bugs/retries-add-to-overload.md)
- [The retry of an applied write was refused](bugs/retry-of-applied-write-refused.md)
- [A write with `RETURNING` committed and then reported an error](bugs/returning-fails-after-commit.md)
- [The review page decided other cards and rows than it showed](bugs/review-page-decides-other-cards.md)
- [`replace-node` as root made the local node's configuration unreadable](bugs/rewrite-changes-file-owner.md)
- [`--max-rewrite-share 1` cleared a real id that no abort had named](bugs/rewrite-limit-hides-ambiguous-key.md)
- [A skipped write gave 40001 after `ROLLBACK TO`](bugs/rolled-back-skip-conflicts.md)
- [The row order decided ties that the row's own cells decide](bugs/row-order-decides-evident-tie.md)
- [Every rule repeated its whole `where` clause](bugs/rule-text-repeats-clause.md)
- [The backup of the rules changed their values](bugs/rules-backup-escaped.md)
- [`run` held the whole rewrite log in its heap](bugs/run-holds-log.md)
- [`run` did not mention a reference that matches no row](bugs/run-ignores-unmatched-reference.md)
- [`run` overwrote its reference file](bugs/run-overwrites-reference.md)
- [A partition of a Delta table at the root of a bucket was loaded](bugs/s3-delta-table-at-bucket-root.md)
- [A load from S3 committed two versions of its input](bugs/s3-load-mixes-object-versions.md)
- [A directory marker or one dropped connection failed a load from S3](bugs/s3-ordinary-replies-fail-load.md)
- [The parts of a failed S3 export were loaded as the whole table](bugs/s3-partial-export-loaded.md)
- [S3 uploads hung, were refused, or reused archived objects](bugs/s3-uploads-hang-or-fail.md)
- [`prefer latest` cleared a real id that resembles a default](bugs/sample-misses-similar-histories.md)
- [One broken link, or a full temporary directory, failed SQL scans](bugs/scans-fail-on-link-or-temporary-directory.md)
- [A full pass aborts on a small heap with many cores](bugs/screen-on-many-cores-aborts.md)
- [Empty replacements elected a second controller](bugs/second-controller.md)
- [A group stays unavailable after a second fault (open)](bugs/second-fault-blocks-group.md)
- [A second `reject` missed a determinant that was written during the first](bugs/second-reject-misses-concurrent-write.md)
- [A SELECT with a pending write saw half of an atomic write](bugs/select-sees-half-a-write.md)
- [Idle SQL connections ended their node](bugs/session-table-cache.md)
- [A shared key overwrote addresses, and a chain of correct keys was erased](bugs/shared-key-and-erased-chains.md)
- [Valid short LSNs were refused](bugs/short-lsn-refused.md)
- [Short reads evicted the cut of a long one](bugs/short-reads-evict-renewed-cut.md)
- [SIGTERM to one node aborted running passes](bugs/sigterm-aborts-pass.md)
- [A mistyped phone spread beside a new street, and a similar rare zip did not](bugs/similar-key-beside-change.md)
- [An upsert of one row kept a scan from resuming](bugs/single-row-upsert-fails-scan.md)
- [A transaction skipped rows before a load and wrote others after it](bugs/skipped-change-straddles-load.md)
- [On 400 busy nodes, loads lost blocks and took slow nodes for lost](bugs/slow-connections-repeat-loads.md)
- [A follower with a full disk could not fetch the snapshot that would free it](bugs/snapshot-does-not-fit.md)
- [`--escape` removed a backslash from Spark's unquoted cells](bugs/spark-csv-loses-backslash.md)
- [A row with a mistyped id and some NULLs became another person](bugs/sparse-row-becomes-other-customer.md)
- [A customer's own row with a new phone and street and no email lost its id](bugs/sparse-row-of-same-customer-separated.md)
- [A split ended every open view of a pass's snapshot](bugs/split-ends-view-of-pass.md)
- [A search missed a split group that was rewritten before the first round](bugs/split-group-searched-early.md)
- [A write that read a split of its own table overwrote a later write](bugs/split-source-overwrites-later-write.md)
- [A split never ended if a node died at its start](bugs/split-waits-for-dead-node.md)
- [A feed that a spreadsheet had saved duplicated every row](bugs/spreadsheet-keys-duplicate-rows.md)
- [`active <> true` selected the cells `t` and `True`](bugs/sql-boolean-compared-as-text.md)
- [The engine read `12/11/26` as the year 12, and ignored `PM`](bugs/sql-engine-guessed-at-dates.md)
- [Dates at the ends of the range were stored wrongly, or could not be sent](bugs/sql-extreme-dates.md)
- [Functions whose answers differed from PostgreSQL's](bugs/sql-function-differences.md)
- [Six functions differed from PostgreSQL's](bugs/sql-functions-differed.md)
- [A name in another letter case hid an exact one](bugs/sql-inexact-name-hid-outer-column.md)
- [A key was compared as text under a negation, and with a subquery's values](bugs/sql-key-compared-as-text.md)
- [Merging a derived table moved an aggregate to the outer query](bugs/sql-merged-subquery-moved-aggregate.md)
- [`now()` differed between the rows of an upsert](bugs/sql-now-differed-within-upsert.md)
- [A NULL array counted as empty](bugs/sql-null-array-was-empty.md)
- [A comparison with a number depended on the plan](bugs/sql-numeric-comparison-depended-on-plan.md)
- [`WITH ORDINALITY` numbered elements wrongly](bugs/sql-ordinality-permuted.md)
- [`WITH RECURSIVE` rounded a union's second branch](bugs/sql-recursive-keyword-rounded.md)
- [SQL stayed broken after a fault had ended](bugs/sql-stays-broken-after-fault.md)
- [`cell::uuid` converted nothing](bugs/sql-uuid-cast-did-nothing.md)
- [A `WITH` query, or the subject of `CASE`, was evaluated several times](bugs/sql-with-query-evaluated-twice.md)
- [Four wrong answers through SQL](bugs/sql-wrong-answers.md)
- [A logged stack trace could quote a cell](bugs/stack-traces-quote-cells.md)
- [A key's events were combined against a row that could still change](bugs/staged-events-overwrite-write.md)
- [Two NULLs erased a first email in two rows that also repeated a reverted phone](bugs/stale-cell-erases-new-email.md)
- [A fence that outlived a run with `--trust-disk` lost writes](bugs/stale-fence-after-trust-disk.md)
- [The first statement after a table was created again failed](bugs/stale-schema-after-replacement.md)
- [A witness that was unreachable in an earlier outage delayed the next fence](bugs/stale-unreachable-witness.md)
- [A write was skipped on an outdated version, and COMMIT succeeded](bugs/stale-version-skips-write.md)
- [A standby could take the memory that the primaries needed](bugs/standby-takes-memory-of-primaries.md)
- [`cluster status` called healthy nodes down if its certificate was outdated](bugs/status-hides-certificate-error.md)
- [`cluster status` did not name the node for which a shard waited](bugs/status-omits-needed-node.md)
- [A changed key lost its value if the table stored `__op`](bugs/stored-operation-column-hides-key-change.md)
- [Rules that release 0.2.0 stored locked their table](bugs/stored-rules-lock-table.md)
- [rules suggest called a false rule exact](bugs/suggest-calls-false-composite-exact.md)
- [rewrites_superseded counted rejected cells](bugs/superseded-counts-rejected-cells.md)
- [Three tests passed without their fixes](bugs/tests-without-effect.md)
- [Rare arguments gave other results than in PostgreSQL](bugs/text-functions-differ-from-postgres.md)
- [A feed ended an exception after three corrections of its determinant](bugs/third-correction-ends-exception.md)
- [Two seconds at the thread limit disabled SQL and HTTP](bugs/thread-limit-disables-sql-and-http.md)
- [Threads remain after connections that sent nothing (lead, not a leak)](bugs/threads-of-silent-connections.md)
- [A tie went to a visible typo or to a stranger's name](bugs/tie-ignores-name-within-email.md)
- [Transactions that timed out starved reads of several shards](bugs/timed-out-transactions-starve-scans.md)
- [Keys with another UTC offset duplicated every row](bugs/timestamp-offset-duplicates-rows.md)
- [A trailing tab in a TSV header disabled the quote check](bugs/trailing-tab-merges-rows.md)
- [A transaction with many writes could not scan its table](bugs/transaction-cannot-scan-own-writes.md)
- [A connection's transactions never saw an added column](bugs/transaction-keeps-stale-columns.md)
- [Too many transactions stopped all commits](bugs/transaction-overload-stops-commits.md)
- [A transaction continued on the table that replaced the one it read](bugs/transaction-switches-table.md)
- [A sealed log that was cut between two frames was never replaced](bugs/truncated-sealed-log.md)
- [A query of fdrepair.decisions failed on a long value with an emoji](bugs/truncation-splits-surrogate-pair.md)
- [One trusted typo overwrote 29 rows although it lost the weighted vote](bugs/trusted-typo-beats-heavier-majority.md)
- [One trusted row's typo overwrote any majority](bugs/trusted-typo-overwrites-majority.md)
- [A TSV file with a list in a quoted cell was refused](bugs/tsv-list-cell-refused.md)
- [With two dependents, `prefer latest` detached the rows of id 11111](bugs/two-dependents-erase-real-id.md)
- [Two tests each failed once in CI (not reproduced)](bugs/two-unexplained-test-failures.md)
- [A street's typo beside a new phone overwrote the correct rows](bugs/typo-beside-new-key-spreads.md)
- [A typo spread if its write also changed another cell](bugs/typo-spreads-beside-change.md)
- [A caller without a password stalled the cluster, or ended a node](bugs/unauthenticated-connections.md)
- [An unavailable shard filled a client's window of transactions](bugs/unavailable-shard-fills-transaction-window.md)
- [The columns of an open or aborted load broke checks and joins](bugs/uncommitted-columns-break-reads.md)
- [Dates in a swapped field order or an unlisted format are inserted again (partly fixed)](bugs/undetected-date-formats.md)
- [An undo aborted if one disk of three had just filled (fixed)](bugs/undo-aborts-on-one-full-disk.md)
- [An undo or a reject grew a row beyond every limit](bugs/undo-grows-row.md)
- [`undo` replaced a value that `reject` had restored](bugs/undo-rewrites-excepted-cell.md)
- [An undone load hid the writes before it](bugs/undone-load-hides-write.md)
- [After an undo, the corrected feed was skipped](bugs/undone-load-skips-corrected-feed.md)
- [A key with an unpaired surrogate overwrote another row](bugs/unpaired-surrogate.md)
- [Allocations outside the memory budget (partly open)](bugs/unreserved-allocations.md)
- [A stored key in a rare notation was inserted again](bugs/unsampled-key-notation.md)
- [No test required a probe to cancel a fence in flight](bugs/untested-fence-cancellation.md)
- [A cluster that was once restored on other hosts did not start after an upgrade](bugs/upgrade-of-restored-cluster-refused.md)
- [After an upgrade from 0.2.0, the replay of the log ended nodes at every start](bugs/upgrade-replay-out-of-memory.md)
- [An upgrade revived exceptions that had ended](bugs/upgrade-revives-exception.md)
- [An upsert that read first lost writes, and saw half of a transaction](bugs/upsert-reads-each-row-three-times.md)
- [An uncorrelated subquery in `DO UPDATE` ran once per row](bugs/upsert-repeats-uncorrelated-subquery.md)
- [An upsert read its source and its target in different states](bugs/upsert-source-outside-cut.md)
- [A composite key's usual `N/A` was erased instead of a wrong dependent](bugs/usual-marker-in-composite-key-erased.md)
- [A cell was compared as text with a computed array of UUIDs](bugs/uuid-array-compared-as-text.md)
- [`verify` and `check` reported violations that never existed](bugs/verify-divides-transaction.md)
- [`verify --pass` of an undo ignored the reference table](bugs/verify-of-undo-ignores-reference.md)
- [`verify` of wide rows ended nodes](bugs/verify-of-wide-rows.md)
- [A query of a view failed while another table was dropped](bugs/view-fails-during-drop.md)
- [A view that outlived a restore read another version](bugs/view-outlives-restore.md)
- [The SQL views omitted a dry run while it was applied](bugs/views-omit-pass-during-apply.md)
- [Loads that waited for the lock committed in an arbitrary order](bugs/waiting-loads-commit-out-of-order.md)
- [A waiting pass was abandoned after changes of the controller's leader](bugs/waiting-pass-abandoned.md)
- [Reads that waited for transactions exhausted the heap](bugs/waiting-reads-exhaust-heap.md)
- [The way back from an upgrade destroyed every backup since `finalize`](bugs/way-back-destroys-later-backups.md)
- [A scan after overwrites of very wide rows exceeded its timeout](bugs/wide-history-merge-is-quadratic.md)
- [Overwrites of rows with thousands of columns ended nodes](bugs/wide-overwrites-exhaust-heap.md)
- [Read columns of wide segments stayed on the heap](bugs/wide-segments-retain-sections.md)
- [A scan of a very wide table ended its node](bugs/wide-table-buffers.md)
- [`run` widened floats before the rules saw them](bugs/widened-floats-defeat-rules.md)
- [A window aggregate omitted rows while any client wrote](bugs/window-aggregate-scans-twice.md)
- [A worker that was started twice hung its pass](bugs/worker-started-twice.md)
- [A `WriteBatch` read its caller's list only at the commit](bugs/write-batch-reads-list-late.md)
- [A write of the old value during `reject` lost the exception](bugs/write-during-reject-loses-exception.md)
- [Writes of many small cells ended nodes, and then were refused](bugs/write-of-many-cells.md)
- [Any writer could commit or abort another client's load](bugs/writer-ends-foreign-load.md)
- [Inserts used up the disk's reserve, and then nothing could be read or dropped](bugs/writes-use-up-disk-reserve.md)
- [Under `prefer latest`, a row with a wrong phone gave its address to another household](bugs/wrong-phone-moves-other-household.md)
- [One row's wrong street reverted a new phone in four rows](bugs/wrong-street-reverts-new-phone.md)
- [A change between yy/MM/dd and MM/dd/yy inserted stored dates again](bugs/year-first-feed-duplicates-rows.md)
