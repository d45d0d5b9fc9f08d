# Under `from`, upper-cased or padded rows lost their key

**Found by** the tester of the clients and connectors. `06095eaa` repairs the upper-cased rows, but not the padded ones.

**Symptom.** All rows of 20 customers had four columns in upper case. A pass set their customer id to NULL and corrected no cell.

**Cause.** `ValueTerm` takes several wrong dependents of one group for a copied record, and disregards their spelling. From three
cells, a detach was cheaper.

**Fix.** The spelling counts if all differing cells are variants of their reference values, and [no values of other keys](from-overwrites-similar-entity.md).

**Test.** `ReferenceDecisionTest.rowWithVariantsOfTheReferenceValuesKeepsItsKey`.
