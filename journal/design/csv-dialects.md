# CSV as people save it

**Problem.** Feed files come from spreadsheets. Each must give the clean file's result or a message
that names the option to use. A wrong guess is worse than an error, because a pass then spreads it.

| Question | Choice | Rejected |
|---|---|---|
| Encoding | Strict UTF-8; the error names the line and `--encoding` | Falling back to Windows-1252, which accepts almost any bytes and so misreads other code pages silently |
| Delimiter | The one that splits the header; an error if two fit the first 20 records | The most frequent character: decimal commas can outnumber the semicolons |
| Title | Up to five one-field lines, with a notice; otherwise `--skip-lines` | The first line with the most common field count: after a malformed header, that is a data row |
| Unparsable `--if-newer` value | An error with the line | Treating it as the oldest, which would drop every update in a file with `01/07/2026` dates |

52 generated variants of `examples/contacts.csv` were loaded and exported. 29 gave the clean result,
19 differed only in the cells or columns that the variant had changed, and an empty file and a file
in a Markdown fence were rejected with their line. Two were read as specified but would surprise:
quoting every field turns NULL into the empty string, and a space after each delimiter stays in the
cell. Both now print a notice. Of 23 variants of the rules file, 21 gave the same rules, and an empty
file and one with terminal colour codes were rejected.

**One column.** `tags`, `a;b`, `c;d` is a valid file of one column, and also a title above a table with
semicolons. The second reading used to win, so the export of such a table could not be loaded again.
Now the standard reading wins, with a notice. The cost is that a table without any comma needs
`--skip-lines` if its title line lacks the delimiter too; a spreadsheet pads that line with delimiters.

## Dialect options

| Question | Choice | Rejected |
|---|---|---|
| `--escape`, which FastCSV lacks | A reader that translates to doubled quotes, and our own field formatting | A second CSV library for one option |
| `--null-value` | It replaces the empty field, as in PostgreSQL | Both being NULL: `run` could not write each cell back |
| The row index of pandas and R | `load` skips it if its sample is integers and nothing names it | Storing it: the next feed would not match a table without it |
| A totals row | A notice | Skipping it: "Total" is also a company |

78 variants of a four-row file were loaded and exported. 39 gave the clean result. In 32, only the cells or columns
that the variant had changed differed, since cells are text. Two printed a notice and four were rejected. The totals
row was the one silent misread, and a two-row header's message named no option; both now get a notice.
