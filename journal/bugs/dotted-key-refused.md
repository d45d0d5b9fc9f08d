# A feed was refused when an order reached line 10

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** The key `1299.10` counted as another notation of the stored `1299.1`.

**Cause.** Both were compared as decimals.

**Fix.** A writer of decimals pads all fractions or none. If the feed or the table has `.10` beside a shorter fraction,
and neither has one like `.05`, the digits are a counter. Requiring both spellings in the feed would still refuse a feed
of only new lines. A feed with only `1299.10`, for a table without such keys, is ambiguous and stays refused.

**Test.** `FeedProcessTest.distinguishesLineNumbersFromPaddedFractions`.
