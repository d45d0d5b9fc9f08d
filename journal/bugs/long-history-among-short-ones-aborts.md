# One history of over 24 prices among short ones aborted a pass

**Found by** the tester of default keys. `06095eaa` repairs the table correctly.

**Symptom.** Under `sku -> price` and `prefer latest`, 60 SKUs have 3 prices and one has 30. The pass aborts, changes nothing,
and proposes to ignore that SKU.

**Cause.** No key is a placeholder under a noisy rule, but `DispersedGroupLimit.exceedsLimit` applies its outlier limit there too.

**Fix.** That limit is skipped if `Placeholders.isNoisy` holds. Under such a rule, a placeholder that resembles no default follows the
directive up to 200 values. `06095eaa` had no limit there.

**Test.** `RepairDecisionTest.longHistoryAmongShortOnesDoesNotAbortAPass`.
