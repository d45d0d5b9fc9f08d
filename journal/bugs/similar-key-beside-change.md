# A mistyped phone spread beside a new street, and a similar rare zip did not

**Found by** the author of the [fix for typos beside a change](typo-spreads-beside-change.md), and in [seven nights](../measurements/seven-nights-of-customers.md).

**Symptom.** One write gave a row a new street and the phone `617-555-0742` for `617-555-0142`. The customer's other row took both, and so left its household.
Without `phone -> street, zip`, a move from the zip `45491` to `45492`, which one other customer has, kept the old zip beside the new street.

**Cause.** The typo took the row out of its household, which explained the new street at no cost. The zip was linked to the street only if the sample had it several times.

**Fix.** The pass looks up a key that resembles its old value and was written beside another change. If other rows have it, it follows the change. If none does, it is a typo.
If the change is in a column that this key determines, the key must be as sparse as a phone number, because a new product's id is often next to the old one.

**Cost.** One lookup for each such cell, in a round that the vote already has. A move to a similar zip that no other row has still needs a narrower key, because nothing tells it from a typo.

**Test.** `WrongRepairTest.mistypedPhoneBesideANewStreetIsReverted` and `moveToASimilarRareZipNeedsNoNarrowerKey`.
