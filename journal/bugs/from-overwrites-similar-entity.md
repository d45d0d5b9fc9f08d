# Under `from`, a row with the key of a similar entity was overwritten

**Found by** the tester of [the fix for reformatted rows](from-erases-key-of-reformatted-row.md), which had caused it.

**Symptom.** Orders of "Shirt L" with the SKU of "Shirt XL" took the name, slug and barcode of the latter, instead of their own SKU.

**Cause.** Each cell that resembled its reference value counted as a misspelling.

**Fix.** It counts only if every differing cell of the row does, and the reference table has none of them for another key.

**Cost.** 8 bytes per reference value during a pass with such a row. If the two keys do not resemble each other, the costs are close, as they were
before both fixes: one of ten such rows took the reference values, at a confidence of 0.47.

**Test.** `ReferenceDecisionTest.rowWithTheKeyOfASimilarEntityKeepsItsDependents`.
