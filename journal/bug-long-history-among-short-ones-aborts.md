# One history of over 24 prices among short ones aborts a pass

**Open.** Found by the tester of default keys. `06095eaa` repairs the table correctly.

**Symptom.** Under `sku -> price` and `prefer latest`, 60 SKUs have 3 prices and one has 30. The pass aborts, changes nothing,
and proposes to ignore that SKU.

**Cause.** No key is a placeholder under a noisy rule, but `DispersedGroupLimit.exceedsLimit` applies its outlier limit there too.

**Untried remedy.** Skip that limit if `Placeholders.isNoisy` holds. A real placeholder under a noisy rule would then follow
the directive.

**Test.** `RepairDecisionTest.longHistoryAmongShortOnesDoesNotAbortAPass` is an expected failure.
