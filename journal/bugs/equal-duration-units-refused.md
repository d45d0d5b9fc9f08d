# Parts with equal nested duration units were refused

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** A struct with two durations, one of them absent or all NULL in a part, was said to differ in its units.

**Cause.** The units of a column were compared as one string.

**Fix.** They are compared by the path of each field.

**Test.** `ParquetFileTest.comparesTheUnitsOfNestedDurationsByField`.
