# `log` wrote cells that are not UTF-8 without a message

**Found by** a review of the same fix in `export`.

**Symptom.** `log` succeeded for a pass that had rewritten a Latin-1 cell of an earlier release.

**Cause.** Only the rows of a table were checked.

**Fix.** The rows of a log pass the same check, which names the key and the column. `decisions` is unchanged: a pass
stores its values as shortened text for display, which is always valid UTF-8.

**Test.** `CommandsProcessTest.exportRefusesAStoredCellThatIsNotUtf8`.
