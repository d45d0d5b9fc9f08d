# `prefer latest` cleared a real id that resembles a default

**Found by** the tester of the engine's fixes.

**Symptom.** Of 200,000 products, 40 had ten prices. Products 11111 and 111111 lost their keys. With 26 prices the pass
aborted.

**Cause.** `DefaultKeyDetector` searched similar histories only among 1,024 sampled rows.

**Fix.** It also reduces the four longest histories of each rule over all groups. A length is usual if all four reach
half of it. Fewer may be other default keys. This costs one more round if a directive selects among 8 or more values.
[Another entry](accepted-id-is-cleared.md) covers an id that is nearly the only key with a history in a pass.
The abort at 26 prices [is deliberate](four-placeholders-disable-guard.md).

**Test.** `DirectiveInvariantTest.historiesThatTheSampleMissesAreComparedWithEachOther`.
