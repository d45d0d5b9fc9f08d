# One parser for each SQL type

Constants were parsed in Java, numeric filters on the shards by `BigDecimal`, and cells by DuckDB's casts. The three disagreed, and DuckDB guessed, so a `DELETE` could remove the wrong rows.

## Options

| Option | Outcome |
|---|---|
| Test the shape of a cell, and then use the engine's cast | Not built. Zones, eras and long numbers would still have had two readings |
| Call Java for every cell | Not built as the only path. It is what a column without any number costs below, about 0.6 s more per million cells |
| The engine casts the usual spelling, and Java gets the rest | Chosen |
| Let the shards accept spaces around a number, as a cast does | Rejected. Replicas evaluate the conditions of writes with that parser, and the usual plan of 0.3.0 treated such a cell as NULL |

A node of 0.3.0 lacks the new functions. Until `finalize`, a fragment that calls one runs on the session's node, eight shards at a time. Evaluating those terms after gathering the rows would have
been simpler, but would have refused every such query over more than 10 million rows.

## Cost

One million rows on three nodes of one machine, whose load average was near 100. The releases alternated; each cell has the least and the greatest of three runs, in ms.

| Expression | 0.3.0 | Now |
|---|---|---|
| `sum(n::numeric)` | 163-242 | 172-204 |
| `sum(n::float8)` | 143-185 | 144-218 |
| `max(d::date)` | 94-135 | 109-202 |
| `max(t::timestamp)` | 137-179 | 180-251 |
| `max(t::timestamptz)` | 172-209 | 222-271 |
| `max(extract(year FROM d::date))` | 125-168 | 119-202 |
| `max(t::timestamptz + interval '1 day')` | 229-312 | 327-336 |
| `FILTER (WHERE n > 500)` | 101-152 | 116-138 |
| The same where no cell is a number | 209-255 | 762-826 |
| `FILTER (WHERE d > date '2020-01-01')` | 102-131 | 125-156 |
| The same where no cell is a date | 225-244 | 325-348 |
| `WHERE n > 500::float8`, which is no longer a shard's filter | 52-68 | 106-145 |

## Checks

13,849 new random queries over 200 rows, half of them with binary results, had PostgreSQL 15's results. They drew dirty cells, NULL arrays, extreme dates and mixed-case names.
On one new node and two of 0.3.0, queries with the new parsers ran over a million rows. That was a manual check; no test covers it.

## Wrong guesses

- I evaluated the subject of `BETWEEN` once, like that of `CASE`. PostgreSQL evaluates it twice, so I removed that again.
- A shortcut for `numeric(p, s)` used the engine's cast directly, and so accepted `1_500` after the other casts had stopped doing so.
- I expected the parsers to be the whole problem of extreme dates. Over 20 forms of `extract`, `age`, `to_char`, `date_trunc` and subtraction also differed for infinities or years BC.
