# Exact sequence numbers and timestamps

`--if-newer` and `prefer latest` compared doubles, so epoch nanoseconds, 100 ns timestamps and 35-digit change
sequences tied. Text that did not parse counted as the oldest, so `2026-03-01 10:00:00 UTC` lost against 2020.
`SequenceValue` now parses to a `BigDecimal`. Named zones other than UTC are refused: abbreviations are ambiguous,
and regions would make replicas depend on their JDK's zone database.

## `prefer latest`

Every stage of a pass carries a recency as one `long`, and aggregates it by maximum.

| Option | Result |
|---|---|
| Wider recencies | Changes every tally and message, and 128 bits still have a limit |
| A fixed decimal encoding in 63 bits | Cannot hold 19 digits and an exponent |
| Always rank the values across the nodes | Ships and holds a whole column in every pass |
| **A linear map from the column's range and scale; ranks only if that does not fit** | Chosen. The map costs two small reductions. It holds 290 years of nanoseconds, or years 1 to 9999 at 100 ns |

The ranks are a sample sort. They are reserved, so a large table with such sequences aborts on memory instead of
being repaired in a wrong order. 600,000 distinct values fit on three nodes of 128 MiB; larger tables were not run.

At first, a column that mixed epoch milliseconds with timestamps was ordered as if the numbers were seconds, so that every
number won. A pass aggregates recencies by maximum, and never sees the compared pairs.

| Option | Result |
|---|---|
| Refuse the mix in the whole column | Built first. It refused tables whose groups each use one format, which have a right answer. |
| Guess the unit from the number of digits | `20260101120000123` and a change sequence have the digits of some unit too. |
| **If the column has both, reduce the kinds by group, and refuse a mixed group** | Chosen. Other columns pay nothing. The groups are reduced in ranges that fit the memory, because all at once aborted a large table. A row that the pass moves into a group of the other format is still ordered as if its number were seconds. |

## `--if-newer`

A committed load is an overlay that each read evaluates, so its comparison cannot fail. The leader therefore reads the
stored value of every key before it stages the load, which also counts the skipped rows. If a client writes a value
without an order between that check and the commit, the stored row stays.

For the same reason, a new order would change the rows of loads that are committed but not yet compacted. Their list
files lack `exact_order`, and keep the old comparison.

Here the pairs are visible, so a timestamp beside a number other than epoch seconds is an error.
