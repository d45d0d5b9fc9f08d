# A writer could hide a violation from every pass

The review of the documented limits suspected this, and it repeated on a real cluster. A client with the writer role read the
table's seed and wrote two cities of 32 ASCII characters with one hash. The next pass committed without a rewrite.

## Cause

The seed of the fingerprints was part of the schema, and rapidhash is easy to invert under a known seed.

## Fix

A node combines that seed with an HMAC of the nodes' password. The stored sums have a new function id, so those under a
public seed are ignored until their segments are rewritten.

These are the CPU times of a full dry run over 2 million `insurer` rows on one node, in the last three of seven runs on a
busy machine:

| Fingerprints | CPU seconds |
|---|--:|
| Stored sums, as with the fix | 5.2 to 5.4 |
| A seed for each pass, as for a table with only old segments | 5.6 to 5.7 |
| The same with SipHash-1-3 | 6.0 to 7.1 |

A secret seed alone was not enough. A cell that contains one of rapidhash's eight constants collides under every seed, and one
of them can occur in UTF-8. It applies only to cells of over 112 bytes, which are therefore hashed with SipHash-2-4. The cost
for such cells was not measured.

## Test

`FingerprintCollisionProcessTest` and `StoredRowHashesTest.longTextWithAConstantOfRapidhashDoesNotCollide`.
