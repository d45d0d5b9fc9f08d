# A numeric was stored with other digits after an array, `CASE` or `VALUES`

**Found by** the tester of the clients and connectors. 0.3.0 has it too.

**Symptom.** An upsert from `unnest($1)` with `7.10` overwrote the row `7.1`. `SET premium = CASE ... THEN 7 ELSE 0.125 END` stored `7.000`, and `(VALUES (1), (2.50))` stored `2.5`.
`1.5 * 1.5 * 4` was `9.0` for PostgreSQL's `9.00`, and `ceiling(1.50)` was `2.00`.

**Cause.** The engine has one `DECIMAL(38, 18)`. The planner gave each term one scale for all of its rows: the greatest of its operands, that of the first row or branch, or 0 for an array.

**Fix.** A term now knows whether its scale [varies between rows](../design/numeric-scale.md). If it does, the planner derives each row's text as PostgreSQL does, for results, casts and writes.
Where it cannot, a cast or a write is refused with 0A000.

psycopg2 writes its parameters as literals, so `Decimal('1E+3')` and the float `1e16` were stored as `1E+3` and `1e+16`. A literal whose exponent has a sign now gets the text of a parameter.
One without a sign, such as `12E3`, may be an unquoted identifier, and stays as it was written.

**Tests.** `SemanticsTest.numericHasTheDigitsOfPostgres`, `StatementOutcomeProcessTest.bulkWritesKeepTheDigitsOfNumerics`, and the type `{k}` of `RandomQueries`.
