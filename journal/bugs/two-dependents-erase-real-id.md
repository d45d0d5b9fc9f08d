# With two dependents, `prefer latest` detached the rows of id 11111

**Found by** the tester of the last fixes of the engine.

**Symptom.** Under `product -> price, cost`, 40 products had ten versions. Nine rows of product 11111 lost their key. The
other products took their latest values.

**Cause.** `DefaultKeyDetector` took the key as real, but `ValueTerm` still priced it as a marker, so a detach was cheaper
than two rewrites. `CandidateGenerator.keepsKey` hid this for a single dependent.

**Fix.** The workers share the keys that the detector takes as real, and `NullMarkers.isMarker` excludes them for that
column during the pass. This costs one more round if a directive selects among 8 or more values.

That fix covered only groups with at least 8 values. Taking every such key of a smaller group as real would give five customers with the
default phone 99999 one name and street. It is real if it [lies among other ids](default-key-replaces-real-keys.md).

**Test.** `DirectiveInvariantTest.idThatResemblesADefaultKeepsAHistoryOfTwoDependents`, and `defaultKeyKeepsTwoDependents`
for the default phone. `idThatResemblesADefaultKeepsAShortHistoryOfTwoDependents` covers five versions.
