# An `UPDATE` of 300 keys was refused as larger than 3 MiB

**Found by** independent tests of 0.3.0.

**Symptom.** `WHERE id = ANY (300 to 1,000 UUIDs) AND state = 'new'` failed with 54000, although 200 and 1,001 keys succeeded.

**Cause.** Each row's change had a copy of the whole condition, including the list of all keys.

**Fix.** `Filter.bindCells` evaluates the lists of keys for each row. If the copies of the remaining condition are still large, the statement reads its rows first.

**Test.** `StatementOutcomeProcessTest.conditionOfManyKeysIsNotChargedToEachRow`.
