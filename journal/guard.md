# The false-rule guard judges shares of groups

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
