# A stored key in a rare notation was inserted again

**Found by** a review of the key check.

**Symptom.** A table has 50,000 integer keys and `99999.0`. A feed with `99999` added a row, and one with `99999.0` was
refused. `COPY` and the Java loader had no check.

**Cause.** The check knew the notations of 200 stored keys, and looked up only a sample of the feed's keys.

**Fix.** `BulkLoader` runs `KeySpellingCheck` between the staging and the commit.

1. Each shard reports a `KeyNotation`: the formats that could have written all of its stored and staged keys. If one
   format fits all shards, no two keys have one value. A segment's notation is computed once per process.
2. Otherwise each leader sorts the hashes of its keys' values into mapped files, a segment at a time. Each shard joins
   a share of the hashes of all shards, 65,536 at a time, and compares the keys whose hashes are equal.
3. A refusal reads the input again to name the line. Keeping the source tags instead would tie the check to the node
   that staged; as it is, a new leader continues it.

Rejected: a larger sample only moves the limit. Looking up each key in each stored notation is unbounded for offsets
and letter cases. Broadcasting the inserted keys costs their count times the shard count. Accepting a column as text
after one pair such as `1` and `1.0` would let the next feed duplicate the table, so a load may add only as many pairs
as there are. The sample remains for Parquet types, because a float that rounds a key changes its value.

**Cost.** Feeds of 300,000 rows, half of them new, into 6 million rows on three nodes of 256 MiB, on a busy machine,
three runs each:

| Keys | Sampled check | Exact check |
|---|---|---|
| Integers | 1.5 to 2.1 s | 1.1 to 2.0 s |
| Integers and one `99999999.0` | 1.4 to 1.7 s | 3.1 to 3.8 s |
| Refusal of 6 million keys in another spelling, one run | 4.7 s | 39.5 s |

A table with mixed formats pays about 1 µs per stored row of a node in each load, however small the load is.

**Test.** `FeedProcessTest.storedKeyInAnUnsampledNotationIsNotDuplicated` and `updatesAStoredKeyInARareNotation`,
`KeySpellingTest`, `KeyNotationTest`.
