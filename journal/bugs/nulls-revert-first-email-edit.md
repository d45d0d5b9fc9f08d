# Three loaded NULLs erased a first email that a client had entered

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too. It first showed in [seven nights](../measurements/seven-nights-of-customers.md).

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
There is no directive, and 5% of the customers have no email. One such customer has 4 rows, all from one feed. After a pass, a client writes `wickmorford326@example.com` to one row, and the next pass sets it to NULL.
With 3 rows, the email stays.

**Promise.** [semantics.md](../../docs/users/semantics.md): "A plausible edit spreads to the other rows of its group". By evidence 1, the NULLs of one source count once.

**Cause.** Against a majority of missing values, `ValueTerm` charged a value's uncommon format without `PriorBound`, so the table's statistics reverted a plausible edit. The guess that `Violation.isTiedDefault` had to know about edits was wrong.

**Fix.** That evidence is bounded like all other.

**Test.** `WrongRepairTest.editedFirstEmailBeatsThreeLoadedNulls`.
