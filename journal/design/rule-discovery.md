# Suggesting rules

## Problem

Nothing proposed rules, and trying one meant changing the live rules, which turns the schedule off. The data is dirty, so an exact discovery finds nothing, and the
insurer table has 2,080 pairs of columns.

## Where it runs

| Option | Verdict |
|---|---|
| A job that counts every candidate in all rows | 4,160 single and 131,000 composite candidates on 65 columns, against a budget of two passes with 73 rules. Not built |
| A uniform sample alone | 20,000 of 4 billion rows have no two rows of one customer |
| A job that sends each column's sample to an owner | Needs its own messages and memory accounting. Not built |
| **The client reads a uniform sample, then `IN` lookups of 300 values for each sparse column** | Chosen. The server only gained a sampled scan. A count of all rows, without the forecast of the guards, confirms the rest |

The measure is the share of neighboring rows of a group that conflict. Unlike the share of minority rows, it means the same for groups of two and of a million, and for a
part of a group.

## What the first version got wrong

On 1 million insurer rows, it suggested 141 rules, which implied 71 of the 73 known ones.

| Mistake | Cause | Rule now |
|---|---|---|
| 37 rules such as `first_name, premium -> policy_no` | Any two attributes of a policy nearly identify it | If the dependent determines both columns, their combinations must collide at least 0.3 times as often as it does. `plan, state -> filing_no` passes |
| `area_code ~> state`, and two composites lost with it | The least conflict share of twenty determinants underestimates the errors | An absolute tolerance of 0.5% |
| `f_name, rate -> child_exemp` on Tax | A column without a single determinant had no bound on its errors | The upper quartile of the exact rules bounds them |

That gave 91 rules, which imply all 73. Of its 85 exact rules, 27 do not follow from the known ones. Most are true of the generator, such as `plan_name -> plan`; that was not checked for each.

A `check` with those 91 rules had not ended after 9 minutes, on four shared cores. Its forecast is a dry run, and the `~>` rules with 5 to 16% of minority rows gave it several hundred thousand rows
to search. Such lines are now commented out.

## False composites remain

A dry run with the remaining 86 rules took 8 s, and made 49,982 rewrites with 23,790 NULLs, against 15,953 and 27 under the known rules. The false-rule guard did not trip. Four composites such as `plan, premium -> tier` have
0.3 to 0.7% of minority rows, where true ones have 0.03%, and pass within the absolute tolerance.

Dropping that tolerance for composites removed three of them. But it lost `plan, state -> filing_no` and `product_line, state -> tax_rate`, admitted `county, plan -> filing_no`, and a dry run with the result exceeded 25 s. It was
not kept. The counts of the whole table separate these cases clearly, so the next step is to confirm the composites before removing the implied ones, and to compare each with the table's median.

## Confirming composites

| Rule, on the counts of all rows | Known rules implied | NULLs of a dry run (36 under the known rules) |
|---|---|--:|
| At most twice the violations of the worst single rule, and of the dependent's best composite | Lost `state, product_line -> tax_rate`: finer composites hide a wrong state, so they are no measure | 327 |
| At most twice those of the single rules of its own columns | 73, with three false ones | 18,225 |
| The first, measured only against coarser composites | 73, with `county, surcharge -> tax_rate` | 2,473 |
| **The bound of the worst single rule, and only the coarsest composite of each dependent** | 73, 72 and 73 on three seeds | 125, 204, 99 |

One false composite is enough for thousands of NULLs. The false ones are a near dependency plus any column that divides its groups, so their counts can be as low as those of errors.
The price is a second true composite of one dependent. A refuted candidate is replaced by the next, which takes another count.

## Time

The first version took 6.6 to 8.8 s on 1 million insurer rows, against 2.3 s for a full dry run. The search sorted the sample once for each of 2,080 pairs of columns. It now refutes most
pairs with the first 200 collisions of a hash table, and skips columns that are equivalent to an earlier one: 7 s became 2 s on four busy cores.

## Limits

- Hospital's `HospitalType` is constant apart from typos, so nothing explains it, and its rule is the one miss.
- Flights has too many wrong cells, and gets four composites that hold by chance.
- Tax's `zip, marital_status -> single_exemp` is missed. Its suggestions differed between two runs, because the sample depends on the files' row order.
- The thresholds were set on the same five tables that the docs report.

## Trial rules

A trial dry run keeps its rules in its options, because its log refers to them by index. A stored version would have become the current one. A worker deletes a retained
index that does not match its job's rules, so a trial must not borrow it: the next nightly pass would be full.
