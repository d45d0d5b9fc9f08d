# Literal quotes and repeated headers in CSV

## Problem

Two literal quotes and one properly quoted cell made a load drop 24,900 of 30,000 rows, with exit code 0. The check compared the keys of the
merged lines against thresholds per dialect, and any sign of quoting elsewhere in the file disabled it. The header of an appended file was stored
as a row.

## Options for quotes

| Rule | Result |
|---|---|
| Refuse every record whose lines have the field count of a row | Refuses `1,"12 Main St⏎Springfield, IL"` in two columns, and `Al,"12 Main St, Apt 4⏎Springfield, IL",555` in three. An [earlier attempt](../bugs/multiline-addresses-refused.md) failed on these |
| Accept the record if the file shows quoting elsewhere | The bug. Writers that quote only cells with a delimiter exist, and so do files edited by hand |
| Accept it if any column name is quoted | The same bug under a header such as `"id","name"` |
| Require all lines to be rows | One malformed line among thousands hides the merge |
| Require most lines to be rows, and take a delimiter before a space or line break as punctuation | Read only one record. Dropped 298 of 300 rows that were padded with spaces while the first was not, and refused `"Called⏎Paid $1,200"` beside numeric ids |
| Refuse if the whole file is valid without quoting | Exact for writers that never quote, but refuses every file of ids and two-line addresses, and misses the original bug |
| Compare the lines with the first line's character classes | One row is too small a sample: `1000` and `   2` differ |
| **Require most lines to be rows, unless they differ from all records of the file** | Chosen |

The wrong guess was that one record suffices. Rows between literal quotes come from the same source as the file's other rows, so the file shows whether a space
after a delimiter, or a word in the first field, is unusual. The reader keeps those two bit sets and the distinct candidates, and decides at the end of a split,
without a second pass. The more fields a candidate has, the less likely an accident and the greater the loss, so 16 fields need both differences and 32 are always refused.
A first version without that bound passed 297 rows that differed in both respects. `COPY` uses the same class. The writer marks its header for any candidate, so an
export loads however it is split.

Differential fuzzing, on a seed that was not used for tuning: 4,000 files of each kind, with 2 to 300 rows, 2 to 8 columns, seven kinds of key and three delimiters.
Four in seven files have two or three columns, and 40% two or three rows.

| Files | `703d3f02` | One record | Chosen |
|---|---|---|---|
| Python's writer with addresses, notes or wrapped prose: refused | 2 | 98 | 65 |
| Two literal quotes, often padded fields: files with dropped rows (rows) | 1,023 (1,132) | 363 (609) | 31 (40) |
| The same with correctly quoted cells elsewhere | 2,525 (60,937) | 361 (741) | 35 (40) |

All newly refused files have two or three columns. They have notes such as `Owes $3,400` or addresses such as `Springfield,IL,62701`, and either text keys or no second
quoted cell. A multi-line cell in a file of one column is always refused: `"12 Main St⏎Springfield"` has the same form as two rows.

So is the [numbered list](../bugs/tsv-list-cell-refused.md) of nine lines `1.<TAB>step` in a TSV file of two columns, which an earlier fix
accepted. Ten of its eleven lines are rows. Only the look of the keys tells it from literal quotes around one malformed line, and that guess is what lost
rows. Its test now expects the refusal, and a complete load with `--quote`.

A tester found indented JSON refused in files of two columns, because each of its lines ends with a comma. A line whose first field has a pair of escaped quotes
is therefore no row: a writer that escapes quotes leaves no literal ones. Verse whose lines end with commas, and log lines with `,123` for milliseconds, stay refused in two columns.

## The size of the sample

The rule above took one record as proof, and a thousand as no better. Now a single difference suffices among 16 records, and the bound of 16 fields grows with the records.
In a smaller file, spaces after the delimiters no longer excuse a quote that can be an inch mark. The type of a first field also has symbols beside digits, which tells `1.` and
`12:00:00` from ids. A new fuzzer, whose valid files all have a cell with delimiters and line breaks, and in which three files of five with literal quotes are padded:

| Files | `80c78e6f` | Now |
|---|--:|--:|
| 4,000 valid: refused | 359 | 181 |
| 6,400 with an inch mark: rows lost | 154 | 7 |
| 1,600 whose closing quote follows a word: rows lost | 33 | 33 |

Requiring four records for any difference of the delimiters was tried first. It refused `Al,"12 Main St⏎Springfield, IL"` as a small feed or a `COPY` of one row, which every
release has loaded, and which is far more common than a padded row that ends with a stray quote.

## What no rule separates

The remaining losses were sorted by the writer of the file. Half came from writers that align their columns, which a rule can see: the lines have fields of equal widths.
Half of the others had tabs or semicolons, which prose seldom has. Both now end the exception for small files. An opening quote also became part of a first field's type, because
the lines of a cell lack the quote that R and PowerShell put before every key.

A third fuzzer, on a seed that was not used for tuning, wrote 8,000 valid files with 15 kinds of multi-line cell, and 16,000 with two literal quotes and seven kinds of padding.
Three in four have under 16 rows, and four in seven have two or three columns.

| Rule | Valid files refused | Files with lost rows |
|---|--:|--:|
| `703d3f02` | 5 | 4,372 |
| `89c09be8` | 100 | 61 |
| With the widths and the opening quote | 81 | 27 |
| **The same, and a single record excuses only commas** | 81 | 13 |
| With the opening quote; a single record excuses nothing | 103 | 0 |

The last rule is the simplest, but it refuses a small feed with one `12 Main St⏎Springfield, IL 62701`, which has been reported as [a bug](../bugs/multiline-addresses-refused.md) before. Its zero is
also the fuzzer's: the same two rows among 16 others pass every rule that loads addresses. The 13 files have two to four rows, and a space after just the commas between the stray quotes.
The 81 have cells such as `Called⏎Paid $1,200`, and all but one have two or three columns.

**Limit.** These files differ only in letters. Python's `csv` writes the first for one row, and the second has two rows with literal quotes:

    name,text                 name,text
    Al,"Hauptplatz            Bo,"Television
    Graz, Austria"            Anna, Monitor"

A rule without a dictionary loads both or refuses both. Both were loaded until 0.3.0, and are [now refused](../bugs/padded-row-between-stray-quotes.md). Two adjacent rows also merge if one is malformed.

`COPY` assigns fields by position. Two labels that are no column's name could be swapped, so a table with rows then needs a column list. An empty table has no cell to
overwrite, and its first `COPY` behaves as in PostgreSQL. `COPY TO` streams, so it cannot mark its header. It [marks a row](../bugs/copy-drops-row-equal-to-header.md) that equals the header.

## Headers

A row whose cells are the column names is a header. In the same order it is skipped. In another order the rows below it would be swapped, so it is
refused. It is also refused below a title, whose repetition would be stored, and in a file of one column, where one equal cell proves little.

An [earlier attempt](../bugs/repeated-header.md) withdrew the skipping, because an export can hold such a row. The writer now marks that file as
it marks one with an ambiguous record: it quotes the first column name that needs no quotes. Earlier releases wrote the same mark for ambiguous
records. Their exports, and those of other programs, lose a data row that equals the header, with a notice; `--skip-lines 1 --columns` keeps it.
