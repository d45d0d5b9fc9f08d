# Evidence for repair quality

## Problem

0.2.0 reached precision 0.99 on the generator on which it was developed. No workload had client edits,
so nothing measured what a scheduled pass does to a table in use. The workloads of docs/workloads.md
were written without reading the engine or its cost model. No rate of a timeline or of the claims table
was changed after a score was seen.

## How a timeline reaches the engine

| Option | Result |
|---|---|
| Node processes | Kept as `--cluster`. Pauses that order writes across shards would cost hours of real time |
| `TableStore` and in-process workers | Not built. It would duplicate markers, the logical clock, baselines and the guards, and drift from them |
| Real nodes in the simulator, through the same client code | Chosen. 15 s for the nightly run and 44 s for 563 passes, on a shared machine |

The guess that simulated heartbeats would make thousands of 3 s pauses too slow was wrong.

Events do not depend on the repair, so the engine, the vote and "no repair" see the same writes. The price
is that nobody reacts to a pass: no clerk re-enters a reverted edit. Pauses are cut to 3 s, so the
timelines test the order of changes, not their age. Neither has deletes or `where` rules.

Edits are counted by cell. Batch updates are a fifth of them in `billing` and would dilute the share of
overwritten edits, so it is also given without them. A mistaken write usually has one wrong cell among
several, so about 5% of the staff's writes make about 3% of the edited cells wrong.

## Figures of 0.2.0

Method: `ca6d25b` with the modules `workload` and `bench` of this change, the class id as decision id and
no confidence. Defaults of `bench timeline`; mean of seeds 1001 to 1003. No pass of 0.2.0 left a violation.

| Timeline | Passes | System | Precision | Correct edits overwritten | Mistakes spread | Identifiers set to NULL | Error reduction |
|---|---|---|--:|--:|--:|--:|--:|
| billing | nightly | 0.2.0 | 0.645 | 14.2% | 3.1% | 9.0 | 16.8% |
| billing | nightly | vote | 0.507 | 13.8% | 6.6% | 0.0 | -1.0% |
| billing | every 5 writes | 0.2.0 | 0.307 | 69.0% | 6.5% | 13.3 | -58.0% |
| billing | every 5 writes | vote | 0.271 | 68.0% | 9.6% | 0.0 | -75.9% |
| purchasing | nightly | 0.2.0 | 0.678 | 23.5% | 5.1% | 16.3 | 15.7% |
| purchasing | nightly | vote | 0.532 | 25.6% | 14.1% | 0.0 | 1.4% |
| purchasing | every 5 writes | 0.2.0 | 0.358 | 82.4% | 3.7% | 19.0 | -22.9% |
| purchasing | every 5 writes | vote | 0.312 | 80.7% | 10.6% | 0.0 | -33.9% |

Three node processes gave the same precision as the simulated node for `billing`, seed 1001: 2,239 of
3,398 rewrites.

On `claims` (1 million rows, seeds 1001 to 1003), 0.2.0 has precision 0.712, 0.704 and 0.701, recall
0.790, 0.780 and 0.789, and error reduction 0.47, 0.45 and 0.45.

## Real tables

They have no ground truth and are not in the repository. The key is the first column, renamed to `id`.
The rules are what a user would write first; the approximate variant replaces each `->` with `~>`.

| Table | Origin, on GitHub | Preparation | Rules |
|---|---|---|---|
| Restaurants, 6,399 rows | San Francisco Department of Public Health; `data/businesses.csv` of 3innielee/food-safety-sf at `36576ddc64a6` | Decoded as Latin-1 | `address -> postal_code, latitude, longitude`; `postal_code -> city, state`; `phone_number -> name` |
| Childcare, 3,337 rows | Chicago agencies' lists, merged by the dedupe project; `csv_example/csv_example_messy_input.csv` of dedupeio/dedupe-examples at `48916bf09205` | The first six columns, as `id, source, site_name, address, zip, phone` | `phone -> site_name, address`; `address -> zip` |
| Airports, 12,668 rows | OpenFlights; `data/airports-extended.dat` of jpatokal/openflights at `9764ddf53e8a` | `\N` emptied; header `id, name, city, country, iata, icao, latitude, longitude, altitude, utc_offset, dst, time_zone, type, source` | `time_zone -> utc_offset, dst, country`; `city, country -> time_zone` |

With default options, `fdrepair run --key id --nodes 1` of 0.2.0 aborts on all three at the rewrite limit.
These are its results with `--max-rewrite-share 1`. The 50 rewrites of each sample (Python's
`Random(1).sample` of the log, sorted by id and column) are model-labelled, from the rows alone.

| Table | Rewrites | Fills or corrects | Another spelling | Unclear | Harmful |
|---|--:|--:|--:|--:|--:|
| Restaurants | 974 | 9 | 4 | 5 | 32 |
| Childcare | 3,590 | 16 | 31 | 1 | 2 |
| Airports | 2,607 | 31 | 0 | 4 | 15 |

- Restaurants: one owner's phone serves several businesses, which all get one name, mostly in ties of one
  row each. NULL outvotes real coordinates. "OFF THE GRID" is a placeholder address of food trucks.
- Childcare: most conflicts are spellings of one site. The harm is again two sites with one phone.
- Airports: filled time zones are right. Cities of one name are the exceptions: Portland in Maine moves to
  Pacific time, and offsets follow such moves. "Unknown" outvotes a known daylight saving rule, and a stale
  majority puts Juba back into Sudan.

## The nightly case

Each feed is its own load, because the files of one load had to have the same columns. The main load lets
each shard hash all ids and generate only its own rows; for feeds that would leave out the transfer that a
real merge pays for, so each node generates a part and sends it. Errors come from the workload's own model at a raised
`error-rate`, which a sample calibrates because partial feeds lose the errors of their omitted columns.

The end of compaction cannot be read from CPU use under live traffic, so nodes answer `admin.isCompacting`.
Measuring 0.2.0 needs that call added to it. The first pass's `verify` runs before the merge, so it has
warmed the nodes for the nightly pass, as an operator's would.
