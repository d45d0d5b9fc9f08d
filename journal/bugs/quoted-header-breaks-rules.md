# Rules did not match a quoted header with a trailing space

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** The rule `k -> "City, State"` had an unknown column under the header `"City, State "`.

**Cause.** The CSV reader keeps quoted spaces, and rules matched names only with them.

**Fix.** `ColumnMatcher` falls back to names without surrounding spaces, for rules, references and SQL.

**Test.** `FeedProcessTest.rulesMatchAColumnWhoseNameHasSpaces`.
