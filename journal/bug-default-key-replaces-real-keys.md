# The default SKU 99999 replaces real SKUs and their prices

**Open.** Found by the tester of default keys. `06095eaa` repairs these rows correctly.

**Symptom.** Under `barcode -> sku`, `sku -> price` and `prefer latest day for price`, 12 barcodes each have one row with their
SKU and one with 99999. Five unrelated SKUs have 12 prices. The pass commits, gives all 24 rows the SKU 99999, and overwrites
22 correct prices. A majority of three to one is repaired correctly.

**Cause**, from reading the code. `DefaultKeyDetector.resemblesOtherGroups` takes 99999 for a history because unrelated keys
have one. It is then neither a placeholder nor a marker in the vote under `barcode -> sku`.

**Untried remedy.** Take no such key for a history if most of its rows dissent or tie under a rule that determines its column.

**Test.** `RepairDecisionTest.realKeyWinsATieWithADefaultKeyBesideUnrelatedHistories` is an expected failure.
