# Under `prefer latest`, a row with a wrong phone gives its address to another household (open)

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The directive is `prefer latest updated_at for email, phone, street, zip`. Household A has 2 customers with 3 rows each. A feed reloads one of the 3 rows of an unrelated customer B, with A's phone and B's unchanged address.
All 6 rows of A get B's street, zip, city and state, at confidence 0.94, although no write gave A that address. In [seven nights](../measurements/seven-nights-of-customers.md) with directives, 14 of 50 sampled rewrites of correct cells had this pattern.

The tester's table is repaired correctly if the directive omits `phone`. The test's table is not, so the cause below may be incomplete. It is repaired correctly without a directive.

**Promise.** [semantics.md](../../docs/users/semantics.md): "Two customers who share a phone stay two". A row whose determinant was edited does not vote in its new group, but here a load changed it.

**Suspected cause,** from reading the code. `EntitySeparation.listEntityDeterminants` drops the columns under `prefer latest`, and those are all the phone's dependents, so the two ids count as versions of one entity. The time of B's row then outranks A's, although its address has not changed.

**Remedy, not yet tried.** A cell that a write left unchanged does not vote in the group into which that write moved its row.

**Test.** `WrongRepairTest.rowWithAWrongPhoneDoesNotChangeThatHouseholdsStreet` is an expected failure.
