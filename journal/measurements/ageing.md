# Costs that grew with the number of passes

## The problem

A schedule of 1 s makes 31 million passes a year. In 0.2.0 each pass left a `.patch` and a `.superseded` file
on every replica, an entry in every checkpoint, and a record in the controller's heap, which every command
copied. After 1,200 passes on three nodes, one node had 14,700 files in 62 MiB, and one key's history took
4.4 s. All times here are from a shared machine with a load of 25 to 60 on 32 cores, one run each.

## Rewrite logs

| Option | Judgement (only the last was built) |
|---|---|
| Expire logs by age | Ends `undo` and the audit trail |
| Merge rewrites into one table sorted by key | Best for one row, but reading or undoing one pass needs a second order, and every change of the patch format needs a migration |
| Archive on the leader, through the Raft log | Ships bytes that every replica already has |
| Each replica packs whole patch files into compressed, indexed archive files | Chosen |

A record is the patch file verbatim, so both format versions and the decision blocks need no code in the
archive. A patch is verified before it is copied, or its damage would get a valid checksum. An empty log is
implicit: any operation id between the deletion watermark and the last finalized id that has no record.

To split a shard, read each record's patch, filter its entries by partition hash and write a new archive. The
entries have their key columns, and the index is derived from the records. Three things need care: the
superseded bitmap follows the entry order, decision blocks belong to no key and must go to exactly one child, and
marker positions are compared with the cells' write positions, so a child's log must continue above its parent's.

`undo` never read the snapshot: it compares each cell's write position with the log's marker. The limit of five
passes was one check in the controller.

## Pass records

At scale every pass has rewrites, so dropping empty passes alone bounds nothing. The controller's leader writes
the passes before the latest 1,000 into the same archive format and proposes the file list. The catalog stays a
pure function, and logs of 0.2.0 replay unchanged. A command that names an old pass carries that pass, read by
its proposer. Archiving inside the state machine would have needed file reads in `apply`.

For the same reason of replay, the proposer decides whether `rules set` changes anything. A log of 0.2.0 may
have two versions with one text, and later passes refer to the second.

## Each change's own effect

| Change | Evidence |
|---|---|
| No file for an empty patch or a short bitmap | 48 fsyncs per node and empty pass became 20 (JFR), and 12 files became none |
| A follower fetches the files of all entries of an append, instead of one entry's per heartbeat | Without it, the simulated rebuild after 25 loads and passes takes 23.6 s; with it, under 10 s |
| Entries before the snapshot are dropped after 30 s if they name obsolete files | Without it, followers keep a dropped table's segments |
| An idle replica replaces its snapshot's checkpoint in place | Without it, they stay too. A snapshot gets the previous checkpoint, and MicroRaft takes no second snapshot at one position |
| A heap collection after 8 MiB of deletions, at most every 20 s and not during a pass | With the two above, 398 MiB became 1 MiB two minutes after a drop. Closing arenas explicitly would need reference counts on every snapshot, and truncating a mapped file crashes its readers |
| Archives | The 1,200 passes of 0.2.0, after an upgrade with a SIGKILL in between: equal logs, 14 MiB, and a key's history in 14 ms. Before archiving, the lookup by key alone gave 316 ms |
| Only pinned versions are retained | Found by reading: one long scan kept every later version |
| The scheduler wakes on catalog changes | Polling allowed 10 passes per second; mostly empty passes now reach 28 |

An empty pass costs 34 ms of CPU per node, against 60 ms in 0.2.0; the engine changed in between too. It is still
4 entries on the controller and 4 on each shard. Merging stage and prepare would save one, but reads on a prepared
shard ask the controller, and that would last until the slowest worker has staged. The remaining cost is 7% of
what a pass per second may use on two cores, so neither this nor patches inside log entries was built.

## What the benchmark showed

`docs/retention.md` has the figures. The first workload repeated one typo per group. After 4,000 passes only 12%
still rewrote anything, presumably because the engine had accepted it as many agreeing edits. Typos are now random.

100 s after a restart, an idle node still had 2,784 files. The likely cause is that a replay seals memtables
faster than compaction merges them, and the five retained snapshots keep those layers until five more passes
commit. The replayed log bounds their number.

## Dropping a table

A drop used to commit without preparing the shards. A shard that had no leader at that moment acknowledged writes
after the drop had returned, which failed 3 of 100 simulator seeds. It now prepares like every other operation.

## Open

- Rules versions and the ids of dropped tables are never removed. They grow with operator actions only.
- Pass numbers have 32 bits, which is 68 years at one pass per second.
- The fixed cost per pass was measured on three nodes only.
