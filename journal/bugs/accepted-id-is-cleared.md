# `prefer latest` cleared an id that the last pass had accepted

**Found by** the tester of the engine's fixes.

**Symptom.** A pass accepted 31 rows of product 11111. Then only that product got new prices, and the next pass set the key
to NULL in all its 231 rows.

**Cause.** `DefaultKeyDetector` kept a key that resembles a default only if other keys had similar histories. A pass makes
all histories uniform, so the next one finds none.

**Fix.** `AcceptedRows` counts the rows that had the key when the last pass committed. If there are two or more, and their
unchanged dependents agree, the key is not cleared. Rows with a missing dependent do not count. The cell histories supply
these facts, so a full and an incremental pass read the same ones.

The pass then aborts and names the key: `ignore` declares it a default, and `--max-rewrite-share 1` applies the directive.
Applying the directive without asking was dropped before any code. A pass accepts a default key too while it has fewer than 8
values, and a later load would then get one value copied over its rows. Both cases have the same cells and histories.

**Cost.** A default key with several accepted rows aborts a pass instead of being cleared. A pass takes one more
round if a directive selects among 8 or more values. [A later fix](default-key-replaces-real-keys.md) adds the neighboring ids as evidence.

**Test.** `DirectiveInvariantTest.acceptedIdWithTheOnlyHistoryTripsAGuardAndKeepsItsKey` and
`acceptedDefaultKeyTripsAGuardBelowTheValueLimits`.
