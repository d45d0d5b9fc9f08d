# = ANY(array) matched another key

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** With psycopg, `DELETE ... WHERE id = ANY(%s)` and the element `17` followed by U+001A deleted row
`17`.

**Cause.** `String.trim` removes every character up to U+0020. Drivers quote an element only for the
characters that PostgreSQL treats as whitespace.

**Fix.** `ArrayText` removes only those six characters.

**Test.** `TransactionsProcessTest.arrayElementKeepsItsControlCharacters`.
