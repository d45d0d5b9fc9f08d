# An index lookup became a scan after a change of leader or a compaction

**Found by** one failure of `OldDataProcessTest.filesOfAnEarlierReleaseAreSplit` in CI.

**Symptom.** `tryIndexLookup` returned no result. No row was missed: an empty result means "scan instead", which `scan` and SQL then do. But that
costs a pin and a cursor on every shard, and the test requires the lookup.

**Cause.** The failure left no log, so every path to an empty result was read. Two are open to a table that nobody writes:

- A request names all shards that the client presumes a node to lead. Only the first one followed a change of leader, and any other was omitted like
  a shard without an index. After a split, the children's leaders move to their preferred nodes. A node with over 65 shards never served a lookup.
- A compaction published the segments that it had rewritten without indexes, which later compactions added.

**Fix.** The response lists the shards that the node has not read, and the client asks each one's leader. A compaction indexes every segment that it writes.

**Tests.** `IndexTest.lookupFollowsEveryShardWhoseLeaderHasChanged` fails with the same exception without the first fix, and `IndexRetentionTest`
without the second.
