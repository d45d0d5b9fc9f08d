# Lookups by an indexed column

## Problem

A lookup by phone has no partition key, so it must ask every shard. As an ordinary scan it took three steps in
sequence, each with a leader's confirmation: a pin at the controller, eight shards, and then the others. Each
shard's work ran on a background thread, at the priority of a pass, and used the connection for bulk transfers.
On 16 two-core machines with 160 million rows, one run had a p50 of 41 ms and a p99 of 65 ms. The target p99 is 50 ms.

## Decision

The client sends one request to each node, for all shards that it presumes the node to lead, and pins nothing.
Every shard reads its live rows as a point read does, so it first resolves a prepared operation, and returns
its table version. Equal versions mean that the result lies on one side of every commit, which is P2. If they
differ, or a shard has moved, has no index or has over 64 candidate rows, the client repeats the request as a
pinned scan. The price is one more round for an equality filter that is not selective or not indexed.

`bench lookup` at 200 per second, on three local nodes with 300,000 insurer rows and no writes, on a shared machine:

| | p50, ms | p99, ms | Cores per node |
|---|--:|--:|--:|
| Java, by `phone` | 3.6 | 10.3 | 0.46 |
| SQL, by `policy_no` | 4.1 | 9.6 | 0.54 |

In a node's profile, finding and encoding the rows was a quarter, and the compilers a seventh. The rest was
mostly sockets and thread wake-ups, which every node pays for every lookup at any cluster size.

## After a large load

A lookup read the merged rows, so it waited 9 to 19 s for the merge of a load that updated 3 million rows. While 8,192 or
more keys of loads and patches are unmerged, it now collects the keys that have the value in any layer, and reads those rows
by key. A segment of a load or a patch gets an index in memory on first use. The slowest lookup took 0.31 and 0.57 s in two
runs. The first version gained nothing for SQL, whose `phone = ?` arrives as a disjunction of one operand.

## Not built

- A node's two shards have different followers, so they cannot share the leader's confirmation.
