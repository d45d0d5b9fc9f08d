# Checks for ambiguous feeds refused ordinary ones

**Found by** the tester of loads, as a regression of a215d8b5. 0.3.0 loads all of these inputs correctly. No data was lost, but the first two had no option that lifts the refusal, and one error asked for padded numbers in names that had them.

| Input | Cause | Fix |
|---|---|---|
| 30 cancellations and 30 unrelated new policies under an empty placeholder | Any pair with equal cells counted as a key change, and three columns of three values always have one | `KeyChangeEvidence` estimates from the feed's own rows how many pairs chance would produce. A pair counts at 0.001 or fewer, or if the deleted rows and the inserts pair one to one |
| `01_Nov 02_Dec 03_Jan`, `P01-Apr P09-Dec P10-Jan`, `26-Dec 27-Jan` | A counter was read as a day, and a year was assumed to start in January | Months without a year are in order if each higher number advances them by at most a quarter, or if three or more are numbered as periods from 1. The error names prefixes that always work |
| A second region whose branch rotates with the key, or that has a row number | One equal column outweighed names and emails that all differed | Beside a unique column, a column is no evidence if it is periodic in the key's number, or is that number minus a constant |
| `"1600 Broadway⏎Denver, Colorado 80202"` | Neither word was listed | A house number and a whole postal code at the cell's end are an address, whatever the words |

**Rejected.**

- An option that lifts the check of key changes: a nightly feed would fail until someone found it.
- Requiring one agreeing value that no other row has: among five rows of three values, about one column in eight has such a value by chance (calculated). The rate of equal pairs per column is steadier.
- Starting the year after the longest gap between the months: `P01-Apr P09-Dec P10-Jan` would start in December.
- Letting unique columns that differ outweigh every equal column: a repeated feed with new amounts and times, in which only the names agree, would be inserted again.

**Still open.** A key change whose other cells are common in its feed stores NULL, with a notice, as in 0.3.0. It has the bytes of the first input (`changedKeyFailsWithAnEmptyPlaceholderAlsoIfItsOtherCellsAreCommon` is an expected failure).
The estimate treats columns as independent, and has little to go on in a feed of two or three rows, so a chance pair can still be refused. The error now also says to load the deletions separately.

**Cost.** Stray quotes between a number and a row that ends in five digits read as an address. The client counts the hashes of each column once more; that time was not measured.

**Test.** `AmbiguousEventTest.equalCellsShowAKeyChangeOnlyIfChanceDoesNotExplainThem`, `AmbiguousFileTest.loadsFilesWhoseNamesHaveOneOrder`, `NearDuplicateTest.secondRegionMayShareColumnsThatFollowFromTheKey` and `InputFilesTest.reportsACellWhoseLinesHaveTheFieldCountOfARow`.
