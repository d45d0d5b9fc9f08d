# Two stray quotes and one space merged two rows

**Found by** independent tests of 0.3.0.

**Symptom.** `Ines,"Bookshelf⏎Conrad, Lamp"` was loaded as one row, alone or among 40 others, without a notice.

**Cause.** A space after the delimiter counted as proof of prose, so that `Al,"12 Main St⏎Springfield, IL"` would load.

**Fix.** That space now needs a second sign of quoting: a house number or a postal code, a line that is no row, a quoted record of another kind, or three quoted records. Otherwise the file is refused.
No rule [separates](../design/ambiguous-csv.md) the remaining files from addresses, so every accepted record whose lines could be rows now gets a notice, also in `COPY`.

Those signs were too weak: `"2 Shelves⏎Conrad, Lamp"` still merged, and so did any such pair beside a `"Desk, oak"`, because some writers quote only the cells that have a delimiter. An address now needs a street word or a state and a second sign
(`PostalAddresses`), and only other cells of several lines show that the writer quotes line breaks (`refusesStrayQuotesAroundAPaddedRowBesideNumbersOrQuotedDelimiters`).

**Still open.** `Ines,"2 Oak St⏎Conrad, Elm St"` is two rows or one address in Conrad, and a file with real cells of several lines can have stray quotes too. Refusing those would refuse every file of names and addresses.
`strayQuotesAroundAPaddedRowThatLooksLikeAnAddressJoinNoRows` is an expected failure.

**Cost.** A file whose only quoted cell is like `"Hauptplatz⏎Graz, Austria"` needs `--quote`. So does one whose only cell of several lines is like `"Called⏎Paid, thanks"`, beside keys of letters. The test that pinned the opposite choice now expects the refusal.

**Test.** `InputFilesTest.refusesIrregularlyPaddedRowsAndTheAddressThatHasTheirForm` and `reportsACellWhoseLinesHaveTheFieldCountOfARow`.
