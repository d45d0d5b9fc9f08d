# Four placeholder keys disabled the guard against overwriting their rows

**Found by** the tester of the last fixes of the engine.

**Symptom.** Five phones such as `none` and `TBD` had 60 customers each, among groups of two rows. Under `prefer latest`
a pass committed and overwrote 295 emails.

**Cause.** The [comparison of the longest histories](sample-misses-similar-histories.md) exempted a key from the
abort if four keys had half as many values. The placeholders satisfied that for each other.

**Fix.** The abort has no such exemption. The comparison only keeps an id such as 11111 from being cleared.

**Cost.** A pass also aborts on a few real histories of over 24 values among far smaller groups, since they have the same
counts. `--max-rewrite-share 1` permits them.

**Test.** `DirectiveInvariantTest.severalPlaceholdersWithManyValuesTripAGuard`.
