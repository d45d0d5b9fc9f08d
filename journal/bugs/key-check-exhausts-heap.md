# The key check exhausted the heap of small nodes

**Found by** the tester of the key check.

**Symptom.** Concurrent one-row loads into three tables that store each instant with 24 offsets ended nodes of 128 MiB.

**Cause.** The join read the keys of 2,048 hashes at a time, however many keys shared a hash. The index also needed
heap in proportion to a segment.

**Fix.** A batch is bounded by its count of cells. Hashes without an inserted key are joined only if the load would
otherwise be refused. The index sorts at most 131,072 rows at a time, and survives a join that is refused memory.

**Test.** `KeySpellingTest.readsStoredSpellingsOnlyAfterAConflictAndInBoundedBatches`, `CanonicalKeyIndexTest`,
`KeyCheckOverloadTest.joinThatIsRefusedMemoryIsRetriedWithTheSameIndex`.
