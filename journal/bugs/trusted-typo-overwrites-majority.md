# One trusted row's typo overwrote any majority

**Found by** independent tests of 0.3.0.

**Symptom.** Under `trust feed = 'HQ' weight 3`, one row's typo replaced 29 rows, of which three were trusted, and once 415 rows.

**Cause.** Three places compared the mean trust of two sides. One trusted row was thus more trusted than any majority with an untrusted row, and its typo counted as a change.

**Fix.** `Support.isMoreTrustedThan` also requires more trusted votes, and that the other side is no clear majority by weight.

**Cost.** None measured.

**Test.** `CustomerInvariantTest.laterPassKeepsEditsAndEntities`, "a typo loses to a clear majority".
