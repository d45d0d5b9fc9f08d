# Rows with filled dependents made a default key an accepted one

**Found by** the tester of default keys. `06095eaa` clears the key and keeps all streets.

**Symptom.** Two customers had the phone 99999 and no street in one pass. A load then gave 60 such customers 60 streets. The next pass
aborted, and with `--max-rewrite-share 1` it overwrote 59 streets.

**Cause.** `AcceptedRows.countRows` counted a row with a changed dependent whatever its previous value was.

**Fix.** It skips the row if that value was missing or ignored.

**Test.** `RepairDecisionTest.filledStreetsOfADefaultPhoneDoNotAbortAPass`.
