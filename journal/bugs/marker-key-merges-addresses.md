# Customers whose phone was a marker got one another's addresses

**Found by** independent tests of 0.3.0.

**Symptom.** Rows with the phone `N/A`, `-` or `0` took the newest one's address under `prefer latest`, and with `0` also without it. Many rows with `-` aborted the pass.

**Cause.** A marker key only made a detach cheaper, which a directive outweighed. Zero values were missing values but no markers, and placeholders were chosen before the columns' domains were known.

**Fix.** No candidate takes a value from a group whose key is absent. Zero values are markers. Placeholders are chosen again once the sample has given the domains.

**Cost.** A typo under a marker key now costs that key instead of being corrected. A code such as `00000` with a clear plurality stays a real key.

**Test.** `CustomerInvariantTest.firstPassKeepsEntitiesAndRealValues`, "a marker is no key".
