# `--max-rewrite-share 1` cleared a real id that no abort had named

**Found by** the tester of [the fix for default keys](default-key-replaces-real-keys.md), which had caused it.

**Symptom.** A table of price histories with sparse ids exceeded the rewrite limit. With the limit lifted, SKU 11111 lost its key.

**Cause.** That option also lifted the abort for an ambiguous key, whose message the rewrite limit's had replaced.

**Fix.** No option lets a pass clear an ambiguous key, and its message is added to the others. It takes an `ignore` or a `protect` line.

**Test.** `DirectiveInvariantTest.isolatedIdWithAUsualRowCountTripsAGuardUnlessItIsProtected`.
