# Seven nights of a customer table

The tester of the repair fixes, who wrote none of them, ran this at `5fcbc11c`. It is one seed of a synthetic table, and the labels are model-labelled. The generator is not in the repository.

## Method

About 100,000 policies of 23,900 households are on three nodes. The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`.
The first load has an error in 1% of its rows: a typo, NULL, a marker, upper case or another row's value. A pass follows it, and each of seven nights.

A night's feed reloads 4,000 rows, adds 200 customers and has 300 real changes of an address, phone, email or surname. Half of the changes reach only half of the entity's rows, rounded up.
4% of the feed's rows have an error. Clients make 60 further changes, each in one row.

The table ran without directives, and with `prefer latest updated_at for email, phone, street, zip` and `trust feed = 'north' weight 3`.
Both ran again with feeds of a twentieth of the size and 30% errors, which makes the nightly passes incremental.

## Results

These are the sums of the eight passes with the large feeds. Precision is the share of rewrites that wrote the true value. The sample is drawn from the rewrites of correct cells.

| | Rewrites | Precision | Correct cells rewritten | Plainly wrong, of 50 sampled |
|---|---|---|---|---|
| No directives | 6,915 | 0.86 | 933 | 1 |
| `prefer latest` and `trust` | 8,526 | 0.79 | 1,779 | 25 |

Of the 25, 14 wrote [a stranger's address](../bugs/wrong-phone-moves-other-household.md), and 11 spread a typo or upper case. So on this table the directives made the result worse.

All 32 passes satisfied `verify`, and the 14 incremental ones equalled full dry runs.

The nights also showed that NULLs erase a first email [after an edit](../bugs/nulls-revert-first-email-edit.md) and [beside a reverted phone](../bugs/stale-cell-erases-new-email.md).

## Leads

Each was seen once, and has no test.

- An edit to `BrawickkeL` spreads as a restored capital. This is a regression.
- `x`, `none@none.com` or another customer's email now fills two NULLs.
- With two `ignore`d values in a protected column, all rows lose their key.
- A change from `Sam` to `Sma` spreads at 1:3.
