# The changes after a million deletes ended their node

**Found by** independent tests of 0.3.0.

**Symptom.** `fdrepair.changes` over 1.2 million deleted keys of one shard exhausted a heap of 256 MiB.

**Cause.** A scan of changes reads a shard's deleted keys and then its other rows, and returns a key only once. It kept all deleted keys in a set, outside every pool.

**Fix.** `DeletedKeyFilter` keeps 1 MiB of keys in the set. The others go to a temporary file and a Bloom filter of a sixty-fourth of the heap, which it reserves.
A row that matches the filter is deferred, and checked against the file, so the result is exact. Reading the shard once per hash partition of the keys, as a resumed scan
does, was rejected unbuilt: this case would need about 30 reads.

**Cost.** Not timed. The file is read only if a row matches the filter.

**Test.** `DeletedKeyFilterTest`.
