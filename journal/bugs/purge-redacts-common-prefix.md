# A purge redacts other values with the same first 128 bytes (open)

**Found by** the tester of the feed fixes. The purged row's URL shared 130 bytes with other rows' URLs. Their decisions then showed `[purged]`, as in 0.3.0, and so did a dry run's proposals, which 0.3.0 never redacted.
No cell changes.

**Cause.** Uniqueness is tested on the whole value, but the shards match a hash of its first 128 bytes, because votes, decisions and histories abbreviate long values.

**Remedy, not yet tried.** Send the hashes of the whole value and of its two abbreviations, and use the prefix only for a value that just a history has.

**Test.** `PurgeRedactionTest.decisionKeepsAValueThatOnlyBeginsLikeAPurgedOne` is an expected failure.
