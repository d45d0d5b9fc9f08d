# A default key won ties without any directive

**Found by** the developer of [the fix for histories](default-key-replaces-real-keys.md), who varied its table.

**Symptom.** Under `barcode -> sku` and `sku -> price`, two barcodes each had one row with their SKU and one with 99999. The pass gave all
four rows 99999 and one price. This happened whenever the rows of 99999 had fewer than 8 prices.

**Cause.** The rows that share the default counted as witnesses for it, which outweighed the discount for a marker.

**Fix.** A real value wins a tie with a default number that lies among no other ids, unless another rule contradicts that value.

The first attempt made such a number lose every tie. It was dropped, because a real zip such as 22222 would lose to one that its city
contradicts. The second let the vote under the default key change a price before its row left the group, so those votes wait for two iterations.

**Cost.** A pass takes one more round if a dependent is also a determinant, and 256 lookups for each such number in a conflict.

**Test.** `DefaultKeyTieTest`.
