# The category Unknown was erased instead of one wrong dependent

**Found by** the tester of the repair invariants. It was a regression of those fixes, and in no release.

**Symptom.** Under `plan -> fee`, one of 300 rows with the plan `Unknown` had a wrong fee. The pass cleared its plan and kept the fee.

**Cause.** The rows of a key that is a marker take no value from one another. Only codes such as `00000` were exempt.

**Fix.** A frequent one of at most 16 categories is exempt too, if each of its dependents has a clear plurality. The plurality alone is not enough, because the rows with the phone `N/A` can share a default address.

In a column of more values, most of them must be frequent, and 95% of the marker's rows must agree.

**Test.** `ValueFormInvariantTest.frequentCategoryThatIsAMarkerKeepsItsRows` and `markerAmongManyCategoriesKeepsItsRows`.
