# Variants that broke the first fixes of the wrong-answer bugs

A tester who wrote none of the fixes tried other inputs of the same kinds at `3d4617d7`. All are tests now.

| Input | Result then | `703d3f02` | Fix |
|---|---|---|---|
| Literal quotes around rows with a space after each delimiter | 2 of 300 rows loaded, with exit code 0 | Refuses | [ambiguous-csv.md](../design/ambiguous-csv.md) |
| Multi-line addresses and notes | Refused without `--quote` | Loads | The same |
| `COPY` with literal quotes, or a header with other names | Merged rows; swapped cells | The same | The same |
| `Okt 25` beside `2025-10` | Duplicated the table | Refuses | [near-duplicates.md](../design/near-duplicates.md) |
| Four feeds of really new keys | Refused | Loads | The same |
| `########` or `2130` under `prefer latest`; two `Z¸rich` | Overwrote the originals | | `9d4e51bb` |

Each first fix had been checked only against the inputs of its own script. Four of these were regressions that a comparison with the previous release would have shown.

## A third tester, at `89c09be8`

This one wrote none of the earlier fixes either, and tried all four groups. The files and the passes were compared with `703d3f02`.

| Group | Tried | Found |
|---|---|---|
| Store | A restore of three nodes, and then nine mixtures of the current directories with empty ones, earlier and later backups, another node's, and backups unpacked over them | Nothing: none was `Ready`, none exported a row, and each message named its cause |
| Files | 1,727 inputs from pandas, polars, pyarrow and DuckDB, with text of eight locales or kinds, three dialects in Excel's style, and 18 Parquet types in single files and mixed parts. Excel itself was not available | 1,703 are read as before. The others are below |
| Literal quotes | 24,000 generated files | [Aligned rows were joined, and quoted keys refused](../design/ambiguous-csv.md#what-no-rule-separates) |
| Keys | 50 kinds of new keys, and 30 respelled ones | [New keys in Arabic-Indic or hexadecimal digits were refused. Those in Arabic-Indic digits, and a spreadsheet's times, duplicated a table](../design/near-duplicates.md) |
| Passes | 87 newer values under `prefer latest`, in 16 kinds of column and under both policies | `XL` lost among sizes, and `987` among numbers in Arabic-Indic digits. [`Broadway`](markers-and-copies-under-prefer.md#the-form-of-a-text-selects-no-winner) was known |
| `rules suggest` | 12 tables: empty, tiny, skewed, sparse, dirty, with a composite key or odd names | A column name with a line break gave a syntax error. No suggestion cleared a cell |
| SQL | Cursors, prepared statements, `COPY TO`, pandas and polars on open connections across a pass, an undo and a load; dates from psycopg 2 and 3; seven kinds of `COPY` input | Nothing |

Those are fixed, and are tests. The following results differ from `703d3f02` and stay, because each input has the form of one that must be refused or must lose:

| Input | Result | Has the form of |
|---|---|---|
| A cell that holds a CSV table with the file's column count (18 files); a multi-line cell in a file of one column | Refused without `--quote` | Literal quotes |
| The row `meaning,word` under `word,meaning` (three files); `Name` in the only column `name` | Refused | Concatenated files |
| The row `Key,Value` under `key,value` | Skipped, with a notice | The same |
| A newer `One Size` among sizes, `911` among names, or version `1.10.2024` | Loses under `prefer latest` | `sin datos`, `0` and `01.01.1970` |
| A newer `Žiauliai` beside more rows of `Šiauliai` | The same | `Espańa` beside `España` |

Feeds of only `kA0` beside `ka0`, or `0"` beside `0'`, are refused as near duplicates.

## A fourth tester

This one wrote none of the third tester's fixes, and tried only those. Files and passes were compared with `703d3f02` and `89c09be8`.

**Passes.** Seventeen feeds of 400 unchanged keys and a few changed ones ran under `prefer latest`. `703d3f02` lets the newer value win in all.

| Newer value | `89c09be8` | With `fb08d7aa` | Now |
|---|---|---|---|
| Two customers move to `Am Markt` or `One Market Plaza`; two take `office@ex.com` among addresses with digits, or `Pixel Fold` among numbered models | Wins | **Aborts** | Wins |
| Two move to `Broadway`; two take `XL` among sizes; three take `Remote` among rooms | Loses | **Aborts** | Wins |
| `Am Markt 3`; `Am Markt` with other residents; a new status, tier or surname | Wins | Wins | Wins |
| One `Keine Angabe` among streets of three words; one `ND`, `TBA` or `ERR` among quantities | Loses | Wins | Wins |
| Two `Keine Angabe` among such streets | Loses | Aborts | Wins |
| `One Size` among sizes | Loses | Loses | Loses |
| A new manager takes one account from each of 20 colleagues | Aborts | Aborts | Aborts |

The aborts of the first two lines were a regression. A couple that moves in together is ordinary, and every later pass aborts too until an operator lifts all rewrite limits. `UnlistedMarkers` now needs
four replaced values. That number is a judgement, not a measurement: a feed's marker usually recurs more often, and a household is seldom formed from four. The cost is the fifth line. Four keys that take
one new text without the usual digit still abort the pass. A revert was rejected, because `Broadway` would again lose in silence.

The markers that win, and `One Size`, are limits: `Keine Angabe`, `ND` and `One Size` differ only in letters from `Santa Monica`, `PH` and `sin datos`, which need the opposite result.

**Files.** PostgreSQL 15's `COPY`, polars, DuckDB and pandas in four dialects wrote 800 tables, so 5,600 files. They have 1, 3, 10 or 60 rows, two to five columns, five kinds of key, and ten kinds of multi-line cell:
addresses of five countries, comments, letters, logs and JSON. `703d3f02` reads all of them.

| Files | Result |
|--:|---|
| 5,563 | The same cells as with `703d3f02`. They include every address, and every file with a numeric key or five columns. `89c09be8` refused nine |
| 36 | Refused without `--quote`, as by `89c09be8`: nine tables of 3 to 60 rows, with two or three columns, a text key, and a multi-line comment with `Paid $1,200` |
| 1 | Refused since `bb58039e`: the only row of a file with semicolons, `Anna Meyer;"Called, no answer.⏎Shipped; tracking sent"` |

Those 37 are ordinary exports. They stay refused, because their lines are also complete rows, with no space after the comma, and the message names the remedy. Of the third tester's 23 refusals, which were judged
from their description, only a multi-line cell in a file of one column is ordinary.

**Keys and suggestions.** Eight feeds of new keys loaded: subaccounts such as `40000.000002`, two of serial times, two in hexadecimal, Persian digits, seats and `7½` beside `7`. `A00007X` beside `A7X`, and Devanagari
digits beside ASCII ones, were refused. `rules set` accepted the suggestions for columns whose names have a line break, a quote or a backslash.

## Two anomalies of the history check were its model's

It had reported violations after a `reject`, and a count of 142 instead of 143 after an `--if-newer` load. Its model predated these documented rules:

- A conditional load does not insert a key whose tombstone is as new.
- A write that repeats the stored value ends no exception, and neither does a load that repeats a value that a pass has replaced.
- No `undo` or `reject` restores a cell that has an exception.
- An empty cell of a reference table says nothing.

An exact model of an exception's end would repeat the product's history logic. The model now keeps two sets instead: the cells that certainly have an exception, and those that may.
A repaired snapshot must have no violation outside the second, no pass may rewrite the first, and all counts must lie between them. With that, 1,954 fault-free steps with 83
tombstone hits and 5,872 rejected cells, 62% of them checked exactly, had neither anomaly. One exception had one cell more than the upper bound, after an applied dry run and a load with
concurrent writes. That was not isolated: the model infers the order of such a load from the final rows, which does not determine the values in between.

`RandomHistoryTest` failed for seed 275 at `01d12f97`. It rejects one decision twice with other determinants, and writes the row during the second reject. The store then keeps the first
reject's determinants, and the model takes the second's. Both are those of a rejected pass, as docs/review.md promises.
