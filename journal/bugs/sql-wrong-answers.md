# Four wrong answers through SQL

| Bug | Rule | Rejected |
|---|---|---|
| `COPY` with a reordered header swapped stored cells | A header field that names a column must name the one it is copied into | Mapping by name: PostgreSQL assigns by position, so either reading surprises someone. Requiring names: `Customer ID,Town` is an ordinary header there |
| A transaction stopped seeing writes after any pass | Each statement pins its own version. The commit requires the first version read | Remembering every version read: versions only rise, so the first implies the rest. That also lets later point reads skip the controller |
| `started_at` compared as text | It is a `timestamptz` | |
| `setDate` stored `2026-01-31 +00`, which aborted every pass | Strip the offset from an untyped parameter of pgjdbc, order stored cells as dates, and count rare unordered times as NULL | Stripping for every driver: psycopg sends all strings untyped, and a string must be stored as written |

## Unordered times

Aborting for one cell lets any writer stop the nightly pass. Counting every unordered cell as NULL would make a feed with
`01/31/2026` lose each conflict in silence, and a column in that format would switch the directive off. So the pass counts them: a few
are NULL, and many abort. A row with such a time may be the newer one, so overwriting it has a confidence of at most 0.5.

Giving the row the newest time of its group would make it a true tie, but needs another exchange of all affected groups. It was not built.
Only numbers are dropped in a group of mixed units. Dropping the rarer kind let epoch milliseconds of 2020 beat one timestamp of 2026.
