# Some float parameters had another text than in PostgreSQL

**Found by.** The second tester of the SQL server and the Java client. It was a lead, and repeated at once.

**Symptom.** The double `1e23` was stored as `1e+23`, and PostgreSQL stores `9.999999999999999e+22`.

**Cause.** The JDK accepts a decimal exactly between two doubles, and PostgreSQL does not. The JDK also
prefers two digits to one, as in `4.9E-324`.

**Fix.** `NumberText` searches for the shortest decimal strictly inside the interval, from the JDK's precision
on.

**Test.** `ParameterTypeTest.doubleHasTheSameTextInBothFormats`. Its new cases follow from the rule above, and
were not compared with a running PostgreSQL.
