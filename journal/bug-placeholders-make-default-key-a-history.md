# Beside four unrecognised placeholders, a default key follows the directive

**Open.** Noted during [the fix of the guard](bug-four-placeholders-disable-guard.md), which applies beyond 24 values.

**Symptom.** Under `phone -> street` and `prefer latest`, `123-456-7890` and four placeholders such as `800-555-0100` have 24
streets each. The pass commits and gives all rows of `123-456-7890` the newest street.

**Cause.** `DefaultKeyDetector.isUsualHistory` takes the four for histories, and so the default key for one too.

**Untried remedy.** Abort and name the key if only that comparison makes it a history. A real id such as 11111 among a few
histories would then abort a pass too.

**Test.** `RepairDecisionTest.defaultPhoneKeepsItsStreetsBesideFourUnrecognizedPlaceholders` is an expected failure.
