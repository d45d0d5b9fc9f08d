# A stored key in a rare notation is inserted again

**Found by** a review of the key check.

**Symptom.** A table has 50,000 integer keys and `99999.0`. A feed with `99999` adds a row.

**Cause.** The check knows the notations of 200 stored keys, and looks up only a sample of the feed's keys.

**Fix.** None; this is open. A larger sample only moves the limit. An exact check needs an index of keys by value, or a
scan of all stored keys in every load; neither was built.

**Test.** `FeedProcessTest.storedKeyInAnUnsampledNotationIsNotDuplicated`, an expected failure.
