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
position stays, even where it wrote the same value. The positions of undone loads are now ignored, and the value decides. A row that an undo has inserted again has lost its
history, so the undo of the load that first inserted it keeps it: it may hold a client's edit.

## Limits

- A class that only a chain of several rules connects to the load's row is not followed.
- Rewrites that the load caused by deleting a majority, and NULLs in other rows, stay.
- The tombstone of a deletion whose key had no row stays.
