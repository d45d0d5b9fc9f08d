# A new order with a new address lost its customer id

**Found by** the author of the [fix for reverted changes](directives-revert-real-changes.md), by reading the test for a new customer with a wrong phone. It was a regression, and in no release.

**Symptom.** Under `order -> customer`, `customer -> street, zip` and `prefer latest` or `trust`, a new order brought its customer's new address. The pass set its customer id to NULL, in 19 of 20 planted cases, and the other orders kept the old address.

**Cause.** An order beside a customer's other orders has the same structure as a new customer beside a household: a new entity that contradicts a small group in two columns.

**Fix.** The test applies only to a key that `prefer latest` itself names, as it does a phone and no id, and only if no other dependent of the group confirms the key.

**Cost.** Under `trust` alone, or if the directive does not name the phone, a new customer with a wrong phone can move a household. With a trust weight of 5, that happened in 10 of 10 planted cases, and in 4 in 0.3.0. The decision reaches the review.

**Test.** `SelectedValueTest.newOrderWithANewAddressKeepsItsCustomer`.
