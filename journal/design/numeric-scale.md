# The digits of a numeric

## Problem

PostgreSQL keeps a scale with each numeric value, and prints `7.1` and `7.10` differently. The engine has one `DECIMAL(38, 18)`. Cells compare as bytes, so a write that
[changes the digits](../bugs/numeric-changes-scale.md) can overwrite another key or violate a rule.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Refuse constants of different scales in a write | Refuses the usual bulk writes through `unnest`, `VALUES` and `CASE` |
| Print with the least scale of the branches | Right only for constants without trailing zeros |
| A structure of a value and a scale for every numeric | Every comparison, key and sum would have to unpack it, on the path of the benchmarks |
| A hidden column of scales beside each subquery's numerics | Changes `DISTINCT`, set operations and the numbering of columns |
| **Derive the text only if the scale varies** | Chosen. A term with one scale has its former plan |

Each operator has a `ScaleRule`. One that only selects a value, such as `CASE` or `unnest`, is applied to the texts of its operands. For arithmetic and `sum`, a second term computes the scale.
A subquery outputs such a numeric as text, and its parent parses that, so it needs no further column. `DISTINCT` becomes `DISTINCT ON` the values, and a group takes its key's digits from one of its rows.

`min` and `max` would need `arg_min`, which the shards' partial results cannot express, so their digits stay unknown. They print an equal number, and refuse a cast to text.

The first version drew `random()` once for the text and once more for `ORDER BY` or `DISTINCT`. Such an output is now converted in an enclosing query, or not at all.

## Checks

Of 3,947 random queries that nest these forms, 3,942 printed PostgreSQL's bytes. In the other five, `DISTINCT`, `UNION` or `GROUP BY` kept another of two equal numbers, which PostgreSQL does not specify.

## Cost

The median of five alternating runs in ms, on one node with 500,000 rows. The machine's load average was about 100. `a` is a text column.

| Query | Before | With Java's formatting of each row | After |
|---|--:|--:|--:|
| `sum(a::numeric)` per group, whose plan is unchanged | 187 | 179 | |
| `sum(CASE ... THEN a::numeric ELSE 0.0 END)` per group | 165 | 210 | |
| `coalesce(a::numeric(10, 2), 0)` of all rows | 939 | 1,114 | 821 |
| Its first ten rows in order | 184 | 762 | 510 |
| As the key of `GROUP BY` | 106 | 697 | 205 |

The first version called Java for each row, and grouped the texts. The engine now trims the zeros itself, and a group is formatted once. The first rows in order still format every row.
