# A correct edit was reverted, or half of it

**Found by** independent tests of 0.3.0.

**Symptom.** A move to an adjacent zip kept the new street and the old zip. `12 Harbor Rd` to `14 Harbor Rd` and `Obrien` to `O'Brien` were reverted. A stale feed restored a cleared email.

**Cause.** The typo test saw one cell at a time. A similar value was suspect even if it was a revision, so its unknown trigrams counted in full. The rarity of NULL outweighed the edits that wrote it.

**Fix.** `RecordChanges` links the cells of one write, and they get one verdict. A revision and a restored spelling are plausible edits. A value that clients have cleared is a stale copy if a load repeats it.

**Cost.** A real typo beside a real change spread with it, until [the link was narrowed](typo-spreads-beside-change.md). On `billing`, 15.9% of the mistakes spread instead of 15.6%, and 0.34% of the correct edits are overwritten instead of 0.44%.

**Test.** `CustomerInvariantTest.laterPassKeepsEditsAndEntities`, and `ValueSimilarityTest.newNumberIsARevisionBesideWordsButNotInACode`.
