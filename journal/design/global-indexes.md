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
| **A map from value hash to shards, in the leaders' memory, valid for one version and term** | Chosen |

The map is a superset, so a delete or an old value needs no message, and the shards' own indexes decide. Loads and passes do nothing for it: their commit
makes it obsolete, which each part learns from its own shard's version. Until it is built again, lookups ask every node.

## Writes

| Order | Result |
|---|---|
| Announce the value, then write | The part's next leader can read the shard between the two, and never learns the value |
| Write, then announce | The shard's leader can fail between the two. If the client does not retry, a row stays invisible |
| **Write with a replicated outbox, announce, then acknowledge** | Chosen. The next leader sends the outbox |

The receiver confirms its leadership, so a later leader was elected after the write and reads it in its build. A shard that loses an index keeps announcing until
the version ends, because another shard may not have heard of the drop.

Only `CREATE INDEX` has this cost. Building a map for any column that a reader looks up would let that reader slow the writers.

## Open

- A build sends one request for each pair of shards, and hashes the whole column. Under passes every few seconds, the index would be obsolete most of the time.
  The shards could announce a small patch's values like writes.
- A lookup in a join, or in a transaction that has written the table, scans all shards.
