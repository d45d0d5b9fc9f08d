# Near duplicates in place of key spellings

## Problem

Keys are text, so a feed that writes them differently inserts every row again. The first answer compared the values of all inserted
and all stored keys in a distributed join, and then decided from column statistics whether a conflict was intended. It took 2,227 lines, knew
month names in 29 languages, and still missed padded text, letter case, `4.47701E+11`, ISO weeks, swapped fields and `SET-01`.

## Options

| Option | Why not, or why |
|---|---|
| Refuse a key whose format is new to the column | Refuses a region with a new prefix, which must load unattended. Misses swapped fields |
| Refuse unless the table declares a pattern | Every existing table would need a declaration |
| Probe the key index with variants of an inserted key | Cheap, but finds only a stored key that is canonical: not `POL-1 ` for `POL-1` |
| An index of folded keys | A format change, and a cost on every write, for a rare event |
| Equal cells alone | Refuses the second day of any snapshot table, and the second order of each customer |
| **Sample the inserts, and scan for them** | Chosen. No join, no state, and the cost falls as the load grows |

The verdict is a share, not a proof per key, which is what removed the statistics: chance collisions (`7.1` and `7.10`, base-62 ids) are rare
among the inserts, and a changed export affects nearly all. The threshold is a fifth and not a half, because a padded feed with 60% really
new rows still duplicates the other 40%. Padding has no chance collisions, so one key suffices.

The scan and the sample meet by the birthday bound: with s sampled rows, scanning 24/s of the table expects 24 matches if all are near
duplicates. A match starts a full scan, so a refusal never depends on the order of a replica's rows.

## Wrong guesses

- Folding to a sorted list of numbers would need no date reader. But then `2/1/2026` is a near duplicate of `1/2/2026`, and a daily feed
  of one new date is refused. Hence "other digits in one format are another value", and a small reader of dates.
- Dropping the date reader altogether would have duplicated `(policy, valid_from, premium)` tables, whose feed changes the only other cell.
- A share alone refused a feed of the lines `7.8`, `7.9`, `7.10`. A writer that pads fractions pads all, which settles it.
- The first reader ignored zone offsets, and missed `09:00+00` beside `14:00+05`.
- A unique cell under a key of another format was taken for a near duplicate. A tester found four ordinary feeds that this refused: a second
  source's ids for the same customers, a line number, a monthly snapshot (`1/2/2026`, `2/1/2026`), and a time with a fraction. Now the key must
  add no number, most unique columns must agree, and three different key values must be rewritten, because one date is one observation.
- Month names of other languages were left to the unique cells, but `(id, month)` tables have none. Any word now stands for any month, if the
  other cell is a date in digits. An integer does not count as one there: `EU-1001` to `EU-9999` would all match ids from `100101` on.
  The general rule "equal other key cells, and a new format" was rejected, because it refuses `1a` after `1`, and `v1.1` after `v1`.

- A second tester found `7,5` for `7.5`, `1.007` for `1007`, and UTF-8 that was read as Windows-1252. Folding now has both readings.

- Epoch milliseconds and `b'A7'` were left open as further spellings. Each is one reading: a number is a distance from 1970 in any of five units, and an identifier
  before quotes or parentheses is a literal. Two literals are compared whole, since `a(1)` is not `b(1)`.

- A third tester had every feed of new keys in Arabic-Indic digits refused, because folding dropped those digits as punctuation. It now converts them. "Padding has no chance collisions" was wrong too:
  a hexadecimal counter has both `a1` and `a01`. And a serial number with a time of day, `46023.03403`, duplicated its table.

## Keys of one format

The scan ran under the table's lock, for each of 30 feeds. But two different keys of one strict format never fold alike: a prefix and a number
without leading zeros, an identifier with one group of digits of a fixed width, or an ISO date. Each segment records which of these all its keys
have, and a shard intersects those of its segments, memtables and the load. If one is common to all shards, nothing is scanned. One padded key
anywhere brings the scan back, so the verdict is the same. UUIDs and other mixed keys are still scanned.

## Changed expectations

The key `7.10` alone beside `7.1` is now refused, as is `008` in a table with `7`, `007` and `8`; `alter --near-duplicates allow` is the remedy.
A month name beside that of another language is found only through a unique cell. `7.10` beside `7.2` in one feed is accepted.

## Open

- The request of about 40 kB goes from the client to every shard: 31 MB per load at 800 shards. Delegates could forward it.
- A load of under 48 inserts scans the whole table's keys, unless they have one format.
