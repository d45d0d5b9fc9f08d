# A marker in a composite key merges addresses (open)

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too. The [earlier fix](marker-key-merges-addresses.md) covers keys of one column.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The second rule is replaced by `last_name, phone -> street, zip`, with `prefer latest updated_at for street, zip`. Two customers `Smith` in different states have one row each and the phone `N/A`.
One gets the other's street, zip, city and state. So it is for `unknown`, `000-000-0000`, `0` and `-`, in 5 of 5 pairs. Under `phone -> street, zip`, each keeps its address.

**Promise.** [semantics.md](../../docs/users/semantics.md), evidence 4, which no directive overrides: rows whose key is a marker lose the key rather than their dependents.

**Suspected cause,** from reading the code. `Group.hasAbsentKey` requires `columns.length == 1`.

**Remedy, not yet tried.** Treat a key as absent if any of its columns has a marker, and detach by that column, so that the surname stays.

**Test.** `WrongRepairTest.markerInACompositeKeyMergesNoAddresses` is an expected failure.
