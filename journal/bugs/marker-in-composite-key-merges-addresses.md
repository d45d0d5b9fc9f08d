# A marker in a composite key merged addresses

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too. The [earlier fix](marker-key-merges-addresses.md) covers keys of one column.

**Table.** The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`, over 1,000 consistent households.
The second rule is replaced by `last_name, phone -> street, zip`, with `prefer latest updated_at for street, zip`. Two customers `Smith` in different states have one row each and the phone `N/A`.
One gets the other's street, zip, city and state. So it is for `unknown`, `000-000-0000`, `0` and `-`, in 5 of 5 pairs. Under `phone -> street, zip`, each keeps its address.

**Promise.** [semantics.md](../../docs/users/semantics.md), evidence 4, which no directive overrides: rows whose key is a marker lose the key rather than their dependents.

**Cause.** Only a key of one column could be absent.

**Fix.** `Group.findAbsentKeyColumn` tests each cell of the key. A frequent category, such as the plan `Unknown` beside a tier, stays a real part of it.

**Cost.** If `N/A` is a real part of a composite key in a column of [over 128 values](usual-marker-in-composite-key-erased.md), a conflicting row loses that cell instead of its wrong dependent.

**Test.** `WrongRepairTest.markerInACompositeKeyMergesNoAddresses`.
