# Under `prefer latest`, the newest time `20270105` can lose (open)

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The directive is `prefer latest updated_at for email`. A customer has 3 rows from 2026, and a feed gives one a new email and `updated_at = 20270105`. If the column has only valid ISO dates otherwise, it wins.
The old email overwrites it in these cases:

| The other cells of `updated_at` | Confidence |
|---|---|
| ISO dates, and the invalid `20260231` in one unrelated row | 0.5 |
| Times of 14 digits, such as `20260301083000` | 1.0, so that no review lists it |

**Promise.** [rules.md](../../docs/users/rules.md): "The value of the row with the greatest T wins".

**Suspected cause,** from reading the code. In `BasicTimes.classifyCell`, one cell that looks like a counter sets `COUNTER_BIT`, which disables the parser for the whole column. Numbers of 12 and 14 digits are no basic times, so the second case compares plain numbers.

**Remedy, not yet tried.** Classify the column by the share of its cells that look like counters, not by one cell. Parse `yyyyMMddHHmm` and `yyyyMMddHHmmss`, but keep counters and epoch times of those lengths in numeric order.

**Test.** `WrongRepairTest.newestBasicDateWins` is an expected failure.
