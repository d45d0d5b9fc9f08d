# `random()` was drawn more or less often than in PostgreSQL

**Found by** a comparison of expressions with PostgreSQL. `BETWEEN` was a known issue, and looking for its cause found the others.

| Symptom | Cause | Fix |
|---|---|---|
| `WHERE random() BETWEEN 0.45 AND 0.55` kept 10% of the rows, and 30% in PostgreSQL. So did two separate conditions. `sum(random()) = sum(random())` was true | The engine merges conditions and aggregates with the same text | Each call in `WHERE`, `ON` or an aggregate becomes `least(random(), N)`, with its own N |
| `substr('abcdef', n)` with a random n of -2 or 2 returned a third text in a quarter of the rows | A function's template can repeat an operand | `RandomDraws` evaluates the operands of such a template once, in a lambda |
| `(floor(random() * 3), 1) <= (1, 1)` held for 56% of the rows, not for 67% | The parser expands a comparison of rows, and repeats their entries | Refused by name |

Numbering every call would have been simpler, but `SELECT floor(random() * 2) + 1 ... GROUP BY floor(random() * 2)` needs equal texts. `random() + 0 * N` would be folded.
Two coincidences of PostgreSQL's planner are not copied: it merges identical branches of `OR`, and identical outputs of a sort by one of them.

**Test.** The cases with `random()` in `SemanticsTest`.
