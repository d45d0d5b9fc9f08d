# Under `prefer latest`, the newest time `20270105` lost

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The directive is `prefer latest updated_at for email`. A customer has 3 rows from 2026, and a feed gives one a new email and `updated_at = 20270105`. If the column has only valid ISO dates otherwise, it wins.
The old email overwrites it in these cases:

| The other cells of `updated_at` | Confidence |
|---|---|
| ISO dates, and the invalid `20260231` in one unrelated row | 0.5 |
| Times of 14 digits, such as `20260301083000` | 1.0, so that no review lists it |

**Promise.** [rules.md](../../docs/users/rules.md): "The value of the row with the greatest T wins".

**Cause.** In `BasicTimes.classifyCell`, one impossible date counted as a counter, which disabled the parser for the whole column. Numbers of 12 and 14 digits were no basic times.

**Fix.** A cell with the form of a basic time is never a counter, and the `T` is optional. A column whose times are numbers of one length keeps its numeric order.

**Test.** `WrongRepairTest.newestBasicDateWins`.
