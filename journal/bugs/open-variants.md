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
