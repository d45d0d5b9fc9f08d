# `from` turned off the detection of placeholders

**Found by** the tester of the clients and connectors.

**Symptom.** Under `zip -> city from zip_codes`, 1,000 rows had the zip 12345, which the reference table lacks. A pass gave 950 of
them another row's city. Without `from` it cleared their zips.

**Cause.** `Placeholders.mayHavePlaceholder` exempted the whole rule, and not only the keys that the reference table lists.
`CandidateGenerator.mayBePlaceholder` had the opposite mistake, and let a row lose a listed key.

**Fix.** Both ask whether the reference table has a value for the key.

**Test.** `ReferenceDecisionTest.placeholderWithoutAReferenceRowIsCleared` and `keyWithAReferenceRowIsNoPlaceholder`.
