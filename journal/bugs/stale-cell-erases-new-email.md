# Two NULLs erased a first email in two rows that also repeated a reverted phone

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too. It first showed in [seven nights](../measurements/seven-nights-of-customers.md).

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
There is no directive, and 5% of the customers have no email. One such customer has 4 rows from one feed, and a housemate has 3. The first night loads a new phone into one of the 4 rows, and the pass reverts it.
The second night loads two rows with that phone and a first email. The pass sets both emails to NULL, at a vote of 2:2. If those rows have the accepted phone, the email stays.

**Promise.** [semantics.md](../../docs/users/semantics.md), evidence 4: a value wins a tie with NULL, which needs at least three times its weight.

**Cause.** The email won its vote, but `RecordChanges` had linked it to the phone of the same write, and it lost with that. On the tester's own table it also waited for the phone's vote, after which its rows no longer voted. The first fix passed the unit test, and missed that.

**Fix.** A value that fills a gap is linked, and waits, only if its column is not exclusive to the key. A first unit number belongs to its street, and a first email stands alone.

**Test.** `WrongRepairTest.loadedEmailWinsATieWithNullBesideARevertedPhone` and `uncommonEmailWinsATieWithNullAlthoughItsRowsLoseTheirPhone`.
