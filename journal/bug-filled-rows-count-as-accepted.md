# A default key counts as accepted once its NULL dependents are filled

**Open.** Found by the tester of default keys. `06095eaa` clears the key and keeps all streets.

**Symptom.** Under `phone -> street` and `prefer latest`, two rows have the phone 99999 and no street during a pass. A load then
gives them and 58 more such rows different streets. The next pass aborts, or overwrites 59 streets under `--max-rewrite-share 1`.

**Cause.** `AcceptedRows.countRows` counts a row with a changed dependent whatever its previous value, so `isOneEntity` holds
without any agreeing value.

**Untried remedy.** Judge a changed dependent by its previous value, and skip a missing one.

**Test.** `RepairDecisionTest.filledStreetsOfADefaultPhoneDoNotAbortAPass` is an expected failure.
