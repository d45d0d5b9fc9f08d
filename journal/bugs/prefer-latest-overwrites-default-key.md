# `prefer latest` overwrote the rows of a default key

**Found by** the tester of passes. It is the remainder of [a larger case](directive-overwrites-placeholder-group.md).

**Symptom.** Under `phone -> street` and `prefer latest time for street`, 200 of 4,200 rows have the phone `123-456-7890`,
each with its own street. The pass gave all of them the newest street. 06095eaa cleared the phones instead.

**Cause.** Since [the fix for price histories](prefer-latest-erases-key.md), a preferred value made its key a real one.
A default phone and a product with a long history have the same counts, and the guard aborted only beyond 200 values.

**Fix.** Seven or more consecutive digits are [judged like a marker](directive-overwrites-marker-key.md). Any other default,
such as a call centre's number, cannot be told from the only product with a history. A lower threshold alone would abort passes
over ordinary histories. The guard therefore also aborts beyond 24 values if they are over four times as many as the largest
usual group has rows. The three largest sampled groups are usual only if no fourfold gap separates them from the rest, which
lets a Zipf distribution pass. A key below those limits follows the directive.

**Test.** `RepairDecisionTest.preferLatestDoesNotCopyAStreetToTheRowsOfADefaultPhone` and
`DirectiveInvariantTest.newestValueAmongHundredsOrInAnOutlierTripsAGuard` fail without the fix.
`historiesOfSkewedLengthTripNoGuard` covers the other side.
