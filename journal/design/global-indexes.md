# Lookups that do not ask every shard

## Problem

A lookup by phone sent one request to each node ([index-lookups.md](index-lookups.md)), so 400 nodes served no more lookups than three. It must
still see every acknowledged write, load and pass, and the night must not become slower.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| A replicated index table, written in one transaction with the row | Every load and pass would have to change a second table before its commit. Backups, splits and undo would each need a case for it |
| A Bloom filter of each shard on every node | 5 GB per column for 4 billion rows, and it is out of date after any write |
| One node polls all shards for new values while lookups wait | Bounds the total cost, but one lookup still costs a request per node |
| Leases that make a writer wait for an index node | Safety would depend on clocks |
| **A map from value hash to shards, in the leaders' memory, valid for one term** | Chosen |

The map is a superset, so a delete or an old value needs no message, and the shards' own indexes decide. Loads and passes do not wait for it: each part learns of their
commit from its own shard's version.

## Writes

| Order | Result |
|---|---|
| Announce the value, then write | The part's next leader can read the shard between the two, and never learns the value |
| Write, then announce | The shard's leader can fail between the two. If the client does not retry, a row stays invisible |
| **Write with a replicated outbox, announce, then acknowledge** | Chosen. The next leader sends the outbox |

The receiver confirms its leadership, so a later leader was elected after the write and reads it in its build. A shard that loses an index keeps announcing until
the version ends, because another shard may not have heard of the drop.

Only `CREATE INDEX` has this cost. Building a map for any column that a reader looks up would let that reader slow the writers.

## Commits

Every load and pass discarded all parts. A new build hashes the whole column and sends one request per pair of shards, 640,000 on 400 nodes, and lookups asked
every node until then. These options were compared by reasoning.

| Option | Result |
|---|---|
| Each shard announces its staged values before it acknowledges the prepare | No wait at all, but it lengthens every pass's commit, also without lookups. A new kind of operation that omitted the step would hide rows |
| Find the changed rows from their histories, after the commit | Merges the load first, and a patch's rows have the position of its marker, not of its commit |
| Each part asks each shard for the commit's values | As many requests as before, for a change of one cell |
| **A leader hashes what its store commits. One shard asks all others for which parts they have values, and a part asks only those** | Chosen |

A shard that lacks the history, after a change of leader or a dropped index, sends its whole column instead. So a part never relies on a shard that was not announcing its
writes. The first row above would have needed a generation for each index: a part that had heard of neither a drop nor the new `CREATE INDEX` would have stayed in use.

In the simulator, two loads of one row were followed by 299 lookups. None asked every node.

| Nodes; shards | Requests per lookup | Requests for the update, in all | One new build, by arithmetic |
|---|--:|--:|--:|
| 8; 16 | 2 | 34 | 256 |
| 64; 128 | 2 | 246 | 16,384 |

Old values stay in a part, so it is built again once it has doubled.

## Open

- A lookup in a join, or in a transaction that has written the table, scans all shards.
