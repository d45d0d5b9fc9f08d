# `changes` and a large `getAll` returned half of a write of one shard

**Found by** independent tests of 0.3.0.

**Symptom.** A copy by `changes` had the insert of a write without its delete in 89 to 135 of 200 calls. A `getAll` of 2,500 keys had a total that never existed in about 230 of 1,000 calls.

**Cause.** Both send several requests to one shard, but their cut held back only transactions of several shards. A `getAll` of one shard had no cut at all. The views of `openCut` and the splits of a parallel read had the same gap for any second read.

**Fix.** These reads get a cut that retains the rows before any write. If a new leader lacks them, the client compares the shard's count of writes of several rows, and fails on a difference. See [One state for every read](../design/read-consistency.md).

**Cost.** A `getAll` of over 1,000 keys in a single shard takes one more round trip.

**Test.** `ReadConsistencyTest`, and `ReadWorkload` under the simulator's faults.
