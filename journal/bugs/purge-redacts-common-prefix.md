# A purge redacted other values with the same first 128 bytes

**Found by** the tester of the feed fixes. The purged row's URL shared 130 bytes with other rows' URLs. Their decisions then showed `[purged]`, and so did a dry run's proposals.
No cell changed.

**Cause.** Uniqueness was tested on the whole value, but the shards matched a hash of its first 128 bytes, because votes, decisions and histories abbreviate long values.

**Fix.** The request also has the hash of each form that no other row has: the whole value and its label, or its first 197 characters if those are unique. The prefix only selects the candidates.
Resolutions and statistics, which had compared 500 characters, use the same hashes. Exact matching alone would have left two copies of a value whose start other rows share:

- A decision shows 200 characters, but its block has up to 1,024 bytes. A block with a candidate is now written again from what its records show.
- A history was read with its values truncated. The purge now reads them whole.

**Cost.** A second scan for a long value whose start is not unique. Nodes of 0.3.0 still match the prefix.

**Test.** `PurgeRedactionTest.recordsKeepAValueThatOnlyBeginsLikeAPurgedOne`. `noFileKeepsTheEndOfAValueThatBeginsLikeAnother` passed before the fix too, and guards the two copies.
