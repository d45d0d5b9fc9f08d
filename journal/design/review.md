# Decisions, rejects and exceptions

## Listing decisions by expected damage

A pass on 400 nodes makes tens of millions of decisions. The rows of one decision lie on many shards,
and each row decides on its own worker. The first contract assumed that the engine would give every
rewrite the same totals. It cannot without rounds of its own, so something must sum them.

| Option | Cost |
|---|---|
| Shards sort by id; the client merges, sums and sorts | Nothing in the pass. The top 10 need all decisions to pass through the client, and a full list needs an external sort. The log's confidence differs between the lines of one decision |
| Order by the greatest damage of any one rewrite | Streams without a round, but a decision with 1,000 cells ranks like one with a single cell |
| A job per page | Queues behind `verify`, and repeats the exchange for every page |
| Two rounds in the pass; the worker with the least confident rewrite stores the whole decision (chosen) | The figures below. A reader is a plain k-way merge with two blocks of 32 per shard |

Only the last was built. The decision id and confidence extend the class id's cell, so the patch keeps
its segment layout and a cell of 8 bytes identifies version 1.

CPU time of one thread for 100,000 decisions of one rewrite each, in the last four of six rounds, on a
shared machine with a load average near 20:

| Step | Hash maps, messages sorted and then serialized | Insertion order, serialized at once, indirect radix sort |
|---|---|---|
| Both rounds | 167 to 184 ms | 69 to 96 ms |
| Encoding, sorting and serializing | 335 to 422 ms | 120 to 211 ms |
| Confidence lookups | 43 to 60 ms | 5 to 8 ms |
| Exchanged per decision | 41 bytes | 25 bytes |

The first version missed the cache for every object, twice. An owner now also replies with one byte
if it has nothing to add. A stored decision takes about 63 bytes, and a rewrite 43.

Listing 300,000 decisions as JSON (78 MB) from three nodes took 5.9 s with a client heap of 96 MiB,
and the first 100 took 1.3 s, JVM start included. Larger passes were not measured.

Untried: leave the chosen values out of a decision with one rewrite, which repeats them, and write the
decision blocks after the commit.

## Where exceptions live

| Option | Problem |
|---|---|
| A list in the controller | Every pass ships it to every node, and `verify --pass N` needs its history |
| The reject's own patch, listed in the controller | Every pass opens one file per reject and shard, and these logs could never be deleted |
| A mark in the cell's history, set by a patch entry (chosen) | Deleting an exception is an operation on all shards |

With the mark, a snapshot has its own exceptions, the reject commits them with its restored values, and
the write that ends one needs no lookup.

A mark takes its row out of every rule that names the column, not only those in which it is the
dependent. Otherwise rejecting a recovered key would leave a violation that no pass may repair.

A write of one determinant ends a mark, and so returns the cell to the groups of its other rules, whose
columns were not written. At first, incremental passes examined whole changed rows in a table that had
ever had a reject. Now the storage records the cell whose mark ended as changed.

A load that repeats a value does not end a mark, although it writes the cell. A nightly full feed would
otherwise end every exception every night.

## Rejecting from a dry run

Skipping the marked cells at `--apply` would leave the dry run's log, snapshot and counts showing
rewrites that never happen. The reject instead stages a second file, a copy of the dry run's patch in
which those entries only set marks, and the commit swaps it in. Only shards with such an entry copy.

## Reference tables

The first worker scans the table and broadcasts it through the reduction tree. Sending it in each start
request would put the node count times its size on the controller's link. A pass records a hash of the
values, not the values: under a 1 s schedule they would dominate the log. So `verify --pass N` can compare
with the reference only while that is unchanged.

## `check` and the guards

The false-rule guard needs the engine's probabilities. An estimate from counts would disagree with the
pass in some cases, so `check` computes the rewrites when a rule has over 200 rows in violating groups.

The guard first counted a cell as doubtful at a probability of one half, among all overwritten cells. It
then missed `phone_number -> name` on a public restaurant table, because the engine cleared 174 shared
phones as placeholders, which made the doubtful cells a minority. A threshold of one third did not change
that by itself, although it caught `time_zone -> dst` on an airport table and tripped on none of the
generated scenarios with true rules. Clear placeholders are now left out as well. Flights, whose rules are
true, trips the guard under both thresholds, and also exceeds the rewrite limit.

## Approximate rules and incremental passes

A withheld conflict is in no changed group, but new statistics can lift it over 0.9. A pass after one
that withheld anything is therefore full. Untried: remember the withheld rows on the workers and add them
to the changed rows. It helps only where they are well under 2% of the table.
