# The false-rule guard judges shares of groups

The last section describes the present statistic, which replaced the threshold of 1.5% and the minimum of 10 groups.

## The problem

The guard counted rewrites whose old value the engine found doubtful, and tripped on more than 200 of them if
they were most of a rule's rewrites. The 200 was absolute, and the share was among the violations, not
among the groups. So a true rule over groups of two rows tripped as soon as the table had 200 ties, while
`zip -> city` passed whenever the second town lost its vote clearly. It also printed the key of a
decision's principal group under another rule's name. On the public tables of docs/guard.md it stopped 4 of
the 8 false rules, and the true `county_number -> county`. The new one stops 6, and none of the true ones.

## What separates false rules from true ones

A script counted, for about 75 rules on 20 public tables, the groups with a dissimilar second value in two
or more rows and a tenth of the rows, among the groups of several rows.

| Rules | Share |
|---|---|
| True, on liquor sales, well production and complaints | 0 to 0.9% |
| `zip -> city`: food stores, addresses, rental listings, electric vehicles | 2.4%, 2.3%, 4.3%, 9.8% |
| `zip -> city` on liquor sales, where the second cities look like errors | 1.7%, in 8 groups |
| `city -> state`, `quad -> county`, `flight -> destination` | 1 to 20% |
| False rules whose exceptions are single rows, such as `phone -> name` | under 1% |

The first guess was a threshold of 5%, which misses most real address tables. 1.5% is the geometric
mean of 0.9% and 2.4%. It is below the rate of shared keys and copied records in the test tables (1.3 and 2.9%), so
the share alone cannot decide, and the guard has to look at rows.

## Options

- **Keep the engine's probabilities, and divide by the groups.** Not built: the verdict would move with
  every change of a cost term, and a clear vote is no evidence that the loser was an error.
- **Compare the two values' rows through `lookUpGroups` with all columns.** Not built: for a determinant with
  few keys it counts the distinct values of every column of the whole table. The guard takes 8 rows for each value.
- **Use the engine's inferred source column.** Not built: under a false `zip -> city`, the column that best
  predicts the "errors" may well be the county.
- **Stop before the inference.** Not built: `check` and the abort message would lose the rewrite limit's
  verdict on the other rules. `ConflictLimit` still stops the passes that would be expensive.

## Wrong guesses

- **A share of groups is independent of the table's size.** It is not if the determinant has few real keys.
  Mistyped keys form groups that mix the rows of several real keys, and their number and size grow with the table.
  The first version passed every workload at 1 million rows, and then stopped one true rule of `logistics` at
  10 million (175 of 6,382 groups) and four of `insurer` at 160 million, where its scan also cost 4 s. Such groups
  are now left out by their size relative to the usual group, and the confirmed groups need a share of the rows as
  well. Leaving them out of the sample matters too, because they would otherwise fill it and hide a false
  rule. That moved the estimate of the group sizes from the second step to the first, for every first pass. On the 21
  rules of `insurer` with few keys, at 160 million rows in one process, the guard now takes 0.5 s after a count of 14 s.
- **Two independent rows with one value are a confirmation.** In a column of two values, 5% of errors give
  that to many groups. A Poisson bound with the value's frequency among all second values still tripped on
  a skewed column, where the rare second value is the only possible error of the rare first value. The bound now
  also conditions on the first value.
- **A cell that separates the two values in a quarter of the groups is a source.** A destination's time zone
  does that too, and hid `carrier, flight -> dest`. A column in which a value's rows never differ now needs three quarters.

## What it costs

Ties no longer count, so `phone_number -> name` on the restaurants, where 308 of 406 groups of several rows are
violated and nearly all by single rows, now passes; the old guard stopped it. A test on the share of ties would
catch it, but would make ties a sign of a false rule again.

The scan of the last step reads a whole determinant column. It runs only for a rule whose bimodal groups hold
1.5% of its rows, so it reads at most 67 times as many rows as those groups have.

## From a threshold to a test

The threshold version stopped 7 of 9 public false rules, and Flights, whose rules are true. Now one null hypothesis gives both
bounds: the rule is true, with independent errors at the default rewrite limit of 10%.

| Change | Own gain |
|---|---|
| Divide by the groups of at least 4 rows, since smaller ones cannot be bimodal | Addresses rise from 2.3% to 3.9% and food stores from 2.8% to 3.7%, while the greatest true share stays at 0.6% |
| A binomial test against 1% instead of 10 groups and 1.5% | Stops the addresses (8 of 205, z = 3.2) |
| Scattered groups, against 2.8% | Stops the restaurants (11%), and 3 rules of the later tables |
| Leave-one-out prediction of a group's split from the pairs of sources that agree elsewhere | Flights passes: 15 of 16, 12 of 15, 21 of 21 and 6 of 6 groups are predicted. No column of another table reaches 11% |
| Divide the rows by those of the same groups | Stops `Phone -> LastName` on the officers, whose rows are mostly in pairs. Found on set 1, which is why there is a set 2 |

Wrong guesses:

- **Unreliable sources hold the second value.** Scoring each source by how often it is in the minority left `act_dep_time` stopped,
  because the wrong bloc of Flights is often the majority. Agreement of pairs is symmetric, and does not have that problem.
- **Groups without a majority are scattered.** Flights has 10 to 12% of them. It has no group in which no two rows agree.
- **`dept_name -> state` is true.** The guard stopped it on the police deaths, with a Seminole County in two states. It is counted as false.

The 1% is a bound that errors stay far below, since two errors must also agree. It is in effect the tolerance for real changes that have
no write history. The nearest verdicts are 0.6% for a true rule and 1.7% for a stopped one.

### What the data cannot tell apart

- **Sources and periods.** `flight -> time` with one row per source, and `well -> company` with one row per year, have the same structure:
  the other column predicts the side with an AUC of 0.77 to 0.97 in Flights, and 0.92 for the years. Only the meaning of that column differs. The guard
  takes a cell that starts with a letter for a name. Numbered sources that copy each other are therefore stopped, and named months pass.
- **A unique key with wrong copies, and a false rule with pairs.** Under `PhoneNumber -> Name` in the Michelin guide and `Address -> Suburb`
  in the Melbourne sales, nearly all violations are two rows with one key. A true rule on a unique key, some of whose cells were copied from other
  rows, produces that table too, and must be repaired. Their scattered groups are 4.7% (11 groups, not significant) and 1.8%.
- **Rare exceptions and real changes.** `City -> State` on the officers (9 groups, 1.0%) and `"Well Name" -> County` (68, 1.0%) are false.
  `item_number -> category` on the liquor sales (9, 0.6%) is labelled true, although its second values are real too. Nothing but the rate separates them.

### The later tables

| Set | File and repository | True | False |
|---|---|---|---|
| 1 | `birdstrikes.csv`, vega/vega-datasets at `f3828b88cafc` | airport to state, species to size | operator to state |
| 1 | `species.csv`, same | species code to name | |
| 1 | `Melbourne_housing_FULL.csv`, rmuwani/DATA-MININ-PROJECT_PYTHON at `a0a23a62edb8` | coordinates to suburb | address to suburb, seller to suburb |
| 1 | `officers.csv`, dedupeio/dedupe-examples at `48916bf09205` | zip to state | zip to city, city to state, phone to last name |
| 1 | `newzealand_postcodes.csv`, matthewproctor/australianpostcodes at `1d4d2aa21850` | postcode to region | locality to postcode |
| 1 | `michelin_by_Jerry_Ng.csv`, plotly/datasets at `0c447c47b757` | URL to name, address to location | phone to name, name to location |
| 1 | `Oil_and_Gas_Annual_Production__1985_-_2000.csv`, same | well number to county and town | well name to county |
| 1 | `US-shooting-incidents.csv`, same | state to its name | department to state |
| 2 | `medicare.csv`, same | provider to name and city, DRG to definition | name to city, city to state |
| 2 | `amazon-purchases-sample.csv`, `space-mission-data.csv`, `volcano_db.csv`, same | product to category | rocket to location, country to region |
| 2 | `FR.zip` and `DE.zip` (GeoNames), zauberware/postal-codes-json-xml-csv at `b10e9ee35a8e` | province code to province; community code to community | zip to place, place to province; zip to community, place to state |
| 3 | `data_aging_congress.csv`, fivethirtyeight/data at `4c1ff5e3aef1` | member id to name and birthday, congress to start date | birthday to name |
| 3 | `historical_RAPTOR_by_player.csv`, same | player id to name | name to player id |
| 3 | `goose_rawdata.csv`, same | player id to name | name to player id, player id to team |
| 3 | `pollster-ratings/2023/raw-polls.csv`, same | pollster id to name, race to location and year, poll to date | pollster to methodology, candidate to location |
| 3 | `planes.csv`, tidyverse/nycflights13 at `df98ef215aa8` | model to engine count and type | manufacturer to engine |

Set 3 ran at `2f53c394`. Only three of its true rules have violations, so it says little about false alarms. Its two misses are
namesakes among players, in 26 and 95 violating groups. They are rare exceptions, and a pass would give them one id.

The generated workloads ran at the same commit with seeds 77101 to 77119, and `random` with 10 million rows at `c2dae0b9`. After a
first pass only the rewrite limit applies. `bench --nightly` could not load that `random` table on two cores: the generator builds all
rows in its constructor, and `load.describe_source` timed out after 30 s.
