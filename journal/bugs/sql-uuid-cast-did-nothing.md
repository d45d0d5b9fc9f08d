# `cell::uuid` converted nothing

**Found by** the tester of the clients.

**Symptom.** Equal UUIDs in capitals or braces differed, so a `DELETE` of orphans removed valid rows. Any text passed the cast.

**Cause.** A UUID is text in the engine, and only constants were normalized, by a JDK parser that also accepts `1-1-1-1-1`.

**Fix.** Cells and constants have one strict parser. A cell is compared with a UUID by value, and a shard looks up its six spellings.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan`, `SemanticsTest.cellAndConstantHaveTheSameValue` and `SemanticsTest.refusesWhatItWouldHaveToGuess`.
