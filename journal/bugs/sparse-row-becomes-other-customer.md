# A row with a mistyped id and some NULLs became another person

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
A customer has 3 rows, and a feed inserts another person's row with that id. Without the NULLs, the two stay apart.

| The new row | Rewrite | Confidence |
|---|---|---|
| Another first name, surname and dob, and no contact data | `Patricia Bergbergfen 1958-04-20` becomes `Michael Torberglan 1999-06-07` | 0.92 |
| A household member with another first name, dob and email, and no phone | `John 1961-09-15 john.harton72@` becomes `Liam 1942-08-14 liam.harton13@` | 0.97 |
| A household member with another first name and dob, and no email | It takes the owner's first name and dob | 0.98 |

`prefer latest updated_at for email, phone, street, zip, last_name` also damages the owner, which the test does not cover. A new row without a dob and an email overwrites the owner's 3 rows, first name included,
and sets their dob and email to NULL. Other new rows replace the owner's surname and erase the phone and email, at confidence 1.0.

**Promise.** [semantics.md](../../docs/users/semantics.md), "Two entities stay two" and "Members of a household stay two". Its thresholds count differing identifiers, so they exclude these rows, but a user expects a row that agrees in no identifier to stay apart.

**Cause.** `EntitySeparation` needed three differences, or 2.5 in a household, however few cells were not NULL. A row without a phone shared no household key.

**Fix.** An identifier that one side lacks counts as a difference, and may be the household's key. That applies only to rows that differ in two columns, and agree in nothing else but their household, so that one customer's two errors beside a NULL are still repaired.

**Cost.** A row that has a NULL, a wrong first name and a wrong date of birth loses its id. The [scores](../design/conditions-of-directives.md) did not change beyond their spread.

**Test.** `WrongRepairTest.sparseRowWithAnotherCustomersIdKeepsItsBirthDate`.
