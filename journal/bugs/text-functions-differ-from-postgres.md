# Rare arguments gave other results than in PostgreSQL

**Found by** the tester of the clients and connectors, and by earlier comparisons with PostgreSQL. In most cases the engine's own behavior was passed on.

| Symptom | Fix |
|---|---|
| `reverse` kept a combining mark with its letter | Text that is not ASCII is reversed by code points |
| `split_part(s, '', NULL)` and `split_part(s, ',', 0)` were empty | NULL, and an error |
| `string_agg(x, NULL)` was NULL | The delimiter is empty |
| `regexp_replace('baac', 'a*', 'X', 'g')` was `XbXcX`, not `XbXXcX` | Refused by name if the engine's search finds more matches than it replaces. The check runs only for a pattern that turns the empty text into another |
| `to_date` and `to_timestamp` accepted `infinity` and `epoch` for any pattern | 22007 |
| An item of `WITH RECURSIVE` that named a later item read the table of that name | Refused by name |
| A variance above 10^20 failed with 22P02 | 22003, as for any numeric beyond the documented range |
| `(NULL::text[])[2]` was named `?column?`, not `text` (found by new seeds of the random comparison) | A subscript keeps the name of a cast |
| `INSERT ... WITH c AS (...) VALUES` failed with 42P01 if it was described (found by the tester of the core) | The description binds the `WITH` too |
| A UUID in braces and without hyphens matched nothing | It is a spelling |

**Leads that were no bugs.** pgjdbc's `setTimestamp` sends no type, so PostgreSQL compares it with a text column as text too. `v = 5` matches the Arabic digit five in every plan, which is its value.
A UUID in mixed letter case is documented to behave like NULL, because an index must look up all spellings. Spark's `overwrite` drops a table before it tries to create one without a key; the server cannot tell
that `DROP TABLE` from another.

**Test.** `SemanticsTest`, `queries.sql`, and `StatementOutcomeProcessTest.valuesOfAnInsertSeeItsWith`.
