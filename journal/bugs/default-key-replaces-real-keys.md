# The default SKU 99999 replaced real SKUs and their prices

**Found by** the tester of default keys. `06095eaa` repairs these rows correctly.

**Symptom.** Under `barcode -> sku`, `sku -> price` and `prefer latest day for price`, 12 barcodes each had one row with their
SKU and one with 99999. Five unrelated SKUs had 12 prices. The pass gave all 24 rows the SKU 99999, and overwrote 22 correct prices.

**Cause.** `DefaultKeyDetector` took 99999 for a history because unrelated keys had one. Four earlier fixes had only refined that
comparison of counts, which cannot tell the two cases apart.

**Fix.** `IdSequences` adds evidence that is independent of the counts: a counter that assigns 11111 also assigns the numbers around it.
A key is real if it lies among other ids and other keys have similar histories, and a default if nothing speaks for it. Otherwise the
pass aborts and names it, unless other rules replace it in all its rows.

**Cost.** A default key beside real histories needs an `ignore` line, and a real id such as 11111 among very sparse ids a `protect` line.
`sequentialIdKeepsItsPriceHistory` had such an isolated id, and now has neighbors; its former table is tested with the abort. Each such key
costs 256 lookups. A default that lies among other ids and beside similar histories still follows the directive: it has the same cells as a real id.

**Test.** `RepairDecisionTest.realKeyWinsATieWithADefaultKeyBesideUnrelatedHistories`.
