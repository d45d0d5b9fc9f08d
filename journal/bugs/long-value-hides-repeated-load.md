# A value of over 512 bytes hid a repeated load

**Found by** a random driver with an independent model of `docs/review.md`.

**Symptom.** A feed that repeated a corrected determinant ended an exception, if the feed's value or its correction had over
512 bytes. The next pass then overwrote the confirmed cell. After a feed and a pass had repeated the rewrite of such a value,
`reject` restored nothing.

**Cause.** Replacing a long value makes `CellHistory` forget it and all earlier changes, which `isRepeatedLoad` and `isRewriteOf`
compared.

**Fix.** Such a history keeps a `RewriteDigest`: up to four hashes of the values that passes have replaced, and whether the last load
was a repetition. Keeping the values would unbound the history, and a hash in place of a value would reach the votes as evidence.
Only a rewritten cell with a long value has a digest, and an edit removes it. A history that an earlier release has compacted gets
one at its next rewrite.

**Test.** `ReviewTest.feedThatRepeatsALongDeterminantEndsNoException` and `rejectRestoresACellWhoseRewriteWithALongValueWasRepeated`
failed without the fix.
