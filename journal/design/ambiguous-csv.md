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
| **Require most lines to be rows, and take a delimiter before a space or line break as punctuation** | Chosen |

Prose has a space after a comma, and CSV has none. A file that does pad its delimiters shows that in the same record, outside the quotes, and
then gets no exemption. The rule reads only one record, so it needs no second pass over the file, and it is the same for every dialect. `LineKeys`, its
five thresholds and the notice are gone.

**Newly refused,** each with a message that names `--quote`: a multi-line cell in a file of one column; in files of two or three columns, a cell
such as `"Paid⏎1,200 USD"` or `"12 Main St⏎Springfield,IL"`; and text that is indented with tabs in a TSV file of two columns. The same bytes are valid
rows with literal quotes.

That includes the [numbered list](../bugs/tsv-list-cell-refused.md) of nine lines `1.<TAB>step` in a TSV file of two columns, which an earlier fix
accepted. Ten of its eleven lines are rows. Only the look of the keys tells it from literal quotes around one malformed line, and that guess is what lost
rows. Its test now expects the refusal, and a complete load with `--quote`.

**Limit.** Two adjacent rows still merge if a cell between the quotes starts with a space while none outside them does, or if one of the two is malformed.

## Headers

A row whose cells are the column names is a header. In the same order it is skipped. In another order the rows below it would be swapped, so it is
refused. It is also refused below a title, whose repetition would be stored, and in a file of one column, where one equal cell proves little.

An [earlier attempt](../bugs/repeated-header.md) withdrew the skipping, because an export can hold such a row. The writer now marks that file as
it marks one with an ambiguous record: it quotes the first column name that needs no quotes. Earlier releases wrote the same mark for ambiguous
records. Their exports, and those of other programs, lose a data row that equals the header, with a notice; `--skip-lines 1 --columns` keeps it.
