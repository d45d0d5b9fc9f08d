# A feed with keys in another notation duplicated every row

**Found by** the tester of the file connectors.

**Symptom.** `7` against `007`, `10000001` against `1.0000001E7`, timestamps with another separator or zone, and
`{node}` parts with integer and double keys.

**Cause.** The checks knew only `1` against `1.0`, and the text that a Parquet codec writes itself. Each node unified
only its own types.

**Fix.** `UnusualKeySampler` hashes the notation of each key, and keeps 64 keys of each notation that the sample of
stored keys lacks. Before the commit, `KeySpellingCheck` looks them up in the stored notations, and refuses the load if
one exists only there. Refusing on notation alone was rejected, because ids that gain a digit are ordinary; comparing
the two samples by value finds nothing in a large table. The check remains a sample: a notation that none of 200 stored
keys has is not tried. The cost is one scan of each key's bytes in a load into an existing table, which was not
measured. The listings of the nodes carry their Parquet types.

An [exact check](unsampled-key-notation.md) later replaced the sampling.

**Test.** `FeedProcessTest.refusesAStoredKeyInAnotherNotation` and `unifiesTheParquetTypesOfAllNodes`.
