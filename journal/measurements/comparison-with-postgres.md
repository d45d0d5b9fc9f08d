# Random statements against PostgreSQL 15

| Generator | Build | Statements | Differences |
|---|---|--:|---|
| `RandomQueries`, seeds 5201 to 5203 | `67ee585e` | 8,250 | Six, all in the [name of a subscripted cast](../bugs/text-functions-differ-from-postgres.md) |
| `RandomQueries`, seeds 5211 to 5222 | The SQL code of `73025339` | 33,000 | None |
| An independent tester's joins, subqueries and writes | While `8d2b0cc0` was written | 3,375 | None. Another 180 were refused by name, for a row outside a comparison of rows |
| Nested [numerics](../design/numeric-scale.md), compared as bytes | `67ee585e` | 1,158 | Three, in which of two equal numbers a group keeps |

Each seed of `RandomQueries` ran 2,750 queries on three nodes and 600 rows, half of them with binary results. The test skips a query that PostgreSQL refuses, and requires those to be under 5%, so over 31,350 were compared.
It rounds results of type `numeric` and `double precision` to 11 digits, and draws no writes.

    ./test.sh -pl distribution -am -Dtest=PostgresComparisonProcessTest -Dsql.queries=2750 -Dsql.seed=5211

A list of 75 unusual expressions found differences that the generator cannot draw. The manual now names the result types of arithmetic on `real` and `smallint`. These remain:
`json_build_object` prints a numeric with 18 fraction digits, `-2147483648` is a `bigint`, and `substr(x, NULL, -1)` fails instead of being NULL.
