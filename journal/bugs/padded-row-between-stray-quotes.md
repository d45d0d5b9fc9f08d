# Two stray quotes and one space merged two rows

**Found by** independent tests of 0.3.0.

**Symptom.** `Ines,"Bookshelf⏎Conrad, Lamp"` was loaded as one row, alone or among 40 others, without a notice.

**Cause.** A space after the delimiter counted as proof of prose, so that `Al,"12 Main St⏎Springfield, IL"` would load.

**Fix.** That space now needs a second sign of quoting: a house number or a postal code, a line that is no row, a quoted record of another kind, or three quoted records. Otherwise the file is refused.
No rule [separates](../design/ambiguous-csv.md) the remaining files from addresses, so every accepted record whose lines could be rows now gets a notice, also in `COPY`.
`strayQuotesAroundAPaddedRowThatLooksLikeAnAddressJoinNoRows` shows them as an expected failure.

**Cost.** A file whose only quoted cell is like `"Hauptplatz⏎Graz, Austria"` needs `--quote`. The test that pinned the opposite choice now expects the refusal.

**Test.** `InputFilesTest.refusesIrregularlyPaddedRowsAndTheAddressThatHasTheirForm` and `reportsACellWhoseLinesHaveTheFieldCountOfARow`.
