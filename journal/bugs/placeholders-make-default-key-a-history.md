# Beside four unrecognised placeholders, a default key followed the directive

**Found by** its developer during [the fix of the guard](four-placeholders-disable-guard.md), which applies beyond 24 values.

**Symptom.** Under `phone -> street` and `prefer latest`, `123-456-7890` and four placeholders such as `800-555-0100` have 24
streets each. The pass commits and gives all rows of `123-456-7890` the newest street.

**Cause.** `DefaultKeyDetector.isUsualHistory` takes the four for histories, and so the default key for one too.

**Fix.** Similar histories make a key real only if it also [lies among other ids](default-key-replaces-real-keys.md). Otherwise the
pass aborts and names it.

**Test.** `RepairDecisionTest.defaultPhoneKeepsItsStreetsBesideFourUnrecognizedPlaceholders`.
