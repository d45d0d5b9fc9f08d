# The undo of a load

## Problem

A feed with every amount multiplied by 100 loaded with exit code 0. Restoring the old values with another load overwrote all later edits, and
left the copies that the night's pass had made of the bad values.

## The undo is a patch

| Option | Why not, or why |
|---|---|
| Load the old cells | A load is ordered at its commit, so it would overwrite the writes during the undo. It also has no log |
| Return to the version before the load | Loses every later write, and cannot undo one file |
| **A patch with row entries** | Chosen. It is ordered at its marker, is its own log, and has the dry run, the fencing and the failover of any undo |

Patches only changed cells, so two reasons now act on rows. `UNDO_INSERT` deletes a row that has no write after the marker, and leaves no tombstone, so the
corrected feed loads. `UNDO_DELETE` carries the time of the tombstone that it reverts, which detects an insert and a delete during the undo.

## Which rewrites spread the load's values

| Option | Result |
|---|---|
| All later rewrites, then repair again | Reverts unrelated repairs, which other systems have already read |
| Rewrites in the load's own rows | Misses the copies, which are the point |
| Rewrites whose new value the load has anywhere | `Boston` is in every feed |
| Record the source rows of each decision | Exact, but every pass would pay for a rare undo |
| **The same group and value, and decisive** | Chosen |

The group and value of a rewrite is a hash that any shard can compute, and the log has the vote counts. A rewrite is reverted if the load's rows with that hash,
and the other passes' copies, are at least the winner's lead. Without the copies, a second pass that spread the value further would look like an independent majority.
An error costs little in one direction only: the next pass repeats a repair that was reverted in vain.

At first each shard sent its rewrites' hashes to every shard. That is quadratic: at 800 shards and 50,000 rewrites per shard and night, about 1 GB per shard
and night (an estimate). Now each shard owns a range of the hashes. At its first query it fetches that range of every shard's counts, which are sorted anyway, and a query goes to
one owner. A hash is stored once with its count, because a rule such as `feed -> source_system` gives all rows one hash, and so one owner. The pages are addressed by hash and not by
offset, so a new leader can continue them. The bytes are now linear; the number of small requests is still the square of the shard count. A job would avoid that, but an undo has no workers.

With 3 million rows on three nodes and four cores, a load of 400,000 rows took 3.2 s, its pass 11.5 s, and their undo 5.0 s (one run).

## Undoing several loads

The first design compared a cell's write position only with the load's. Then undoing night 2 and night 1 in turn restored nothing in the second step, because night 2's
position stays, even where it wrote the same value. 0.3.0 ignored the positions of undone loads, and let the value decide. That was a wrong guess: it
[lost every write](../bugs/undone-load-hides-write.md) that had confirmed a value. These options were compared by reading, and only the last was built:

| Option | Why not, or why |
|---|---|
| Keep all writes of 8 days in the row's history | Every pass reads the histories, and would pay for a rare undo |
| Record the columns of clients' writes | Misses a load that writes the same value, which has no row change |
| Let an undo restore the write positions | Needs the same record, and also a patch entry for every unchanged row |
| **Record the positions that a load replaces** | Chosen. Only the undo of an earlier load reads them, from a temporary index by key |

A row that a load leaves unchanged needs a record too, which would add every key of a nightly full export. But an undo asks only about rows that a load has inserted or something has changed,
so a row that is over 9 days old and has never changed gets none. A missing record protects the cell.

Loads of 0.3.0 lack the positions. Protecting all their cells would make the second undo useless until 8 days after `finalize`. Their predecessor is known, however, if no client has
written the key and all loads in between are undone, and the record has always had that.

A deletion and an insert of one key are one update in the record. Reverting it cell by cell beside a client's edit would mix two people's cells, so it stays or goes as a whole.

## Votes that are gone

The rows that have outvoted a group can be deleted before the undo, by a client, by a load, or by the undo of another load.

| Option | Why not, or why |
|---|---|
| Record all cells of an insert | Doubles the writes of every inserted row, and still lacks the determinants of an update |
| Keep cell hashes in the tombstone | 520 bytes per deleted insurer row for 30 days, which is more than the row |
| **Read the later passes' snapshots** | Exact and free, but only five are kept, which a schedule uses up within an hour |
| **Record a recently loaded row when a client deletes it** | For the rest. A load's deletions were recorded already. A row counts only if a repair lies between the load and the delete |
| **Leave the removed votes in the undo's patch** | For the rows of undone loads: one entry per rewrite that lost votes but stayed. The next undo adds them to its own, in any order of loads |

The first version took a deleted row's recorded cells for the loaded ones. A row that a pass had corrected then voted for the correction, and the undo reverted other rows' repairs.
A random run showed it as a dry run whose counts differed from those of its undo. The logs now supply the values from before the passes.

## Chained rules

The rule is that an undo reverts the rewrites that a pass would not have made without the load. The log has only a cell's last vote, so that rule cannot be evaluated exactly, and each
[tester's case](../bugs/load-undo-keeps-effects-of-chained-rules.md) was a place where the approximation had kept a rewrite. It now errs in the other direction wherever the log is silent, because the next pass repeats a right repair,
whereas a cleared key or an unopposed wrong value stays for good.

| Option | Why not, or why |
|---|---|
| Repeat the later passes without the load | Exact, but needs their snapshots, and takes as long as all of them |
| Count the rows that support a rewrite today | Needs no history, but scans the table, and reverts every old repair whose voters have since been deleted |
| Subtract only the votes that existed at the pass's commit | A row that was deleted between a dry run and its apply has voted all the same, so a wrong value would stay |
| **Count a vote in every group that the row can have been in** | Chosen |

`ChainedRulesUndoTest` needs no model of the votes: a repaired table has no conflict, so undoing the loads since then must restore it exactly. Its first eight seeds all failed after three of the tester's cases had been fixed one by one.

## Unknown votes

A purged row's cells are gone for good, and so are those that a history has forgotten. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Keep hashes of a purged row's cells | Eight bits per cell would suffice to match votes, but reveal every cell with few values, such as a diagnosis |
| Let the purge lower the votes in other rows' log lines | A purge must change no other row's data |
| Revert whatever the unknown rows can have decided | One purge would revert every repair of the table that won by one vote |
| Count every group and value of the table | As much work as a pass, for each undo after a purge |
| **Count the other rows of the doubtful groups** | Chosen |

The shards count the unknown rows by what is still known: the group, the value, or nothing. A rewrite is *doubtful* if they can fill its lead. Each shard then fetches all shards' doubtful hashes, up to 524,288 in all, and counts its rows that have one
without owing it to the load or a pass. If those leave too few votes unexplained, the rewrite was right. Otherwise its voters have disappeared. That alone does not show whose they were, because other rows are deleted too. So the undo reverts it only if
a row of the load had its group or its value, and else skips and counts it, as it does the doubtful rewrites beyond the limit.

A deleted row has voted only in the passes whose markers precede its deletion. A shard knows those of its last repairs and of its own logs, but not every pass, so it cannot count per pass. It enters the row into a Fenwick tree over the
operation ids since the load, and a rewrite's shard sums the prefix of its pass. A row that an undo has inserted again still counts in all passes.

## Limits

- A class that only a chain of several rules connects to the load's row is not followed.
- Rewrites that the load caused by deleting a majority stay.
- A large load into an empty shard has no record, so its deleted rows count as no votes.
