# Under `prefer latest`, a row with a wrong phone gave its address to another household

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The directive is `prefer latest updated_at for email, phone, street, zip`. Household A has 2 customers with 3 rows each. A feed reloads one of the 3 rows of an unrelated customer B, with A's phone and B's unchanged address.
All 6 rows of A get B's street, zip, city and state, at confidence 0.94, although no write gave A that address. In [seven nights](../measurements/seven-nights-of-customers.md) with directives, 14 of 50 sampled rewrites of correct cells had this pattern.

The tester's table is repaired correctly if the directive omits `phone`. The test's table is not, so the cause below may be incomplete. It is repaired correctly without a directive.

**Promise.** [semantics.md](../../docs/users/semantics.md): "Two customers who share a phone stay two". A row whose determinant was edited does not vote in its new group, but here a load changed it.

**Cause.** A row's time ranked its cells in every group that the row was in, also in one that only a wrong key had put it into. The wrong phone also won within its customer, whose other rows then followed it.

**Fix.** `MisplacedRows` finds a loaded key whose group contradicts the row. The key loses its votes, and the row leaves that group without giving or taking a value. [The design](../design/conditions-of-directives.md) has the conditions.

The seeded invariant test then showed three further forms: a similar zip still spread, a trusted row did what a newest one had done, and without a directive a neighbor's phone, which only the street contradicts, was a close vote.
The row now loses all its votes in such a group, and a group of up to 24 rows has the condition in those cases too (`wrongPhoneExchangesNoSimilarZip`).

**Cost.** A feed that gives a customer the phone of a household, but not its address, is reverted, and reaches the review.

**Test.** `WrongRepairTest.rowWithAWrongPhoneDoesNotChangeThatHouseholdsStreet`, and in `SelectedValueTest`, `onlyRowOfACustomerGivesNoAddressWithAWrongPhone`, `newCustomerWithAWrongPhoneMovesNoHousehold` and `unchangedCityRefutesAZipOnlyIfOtherMovesHaveTheirCities`.
