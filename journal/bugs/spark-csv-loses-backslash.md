# `--escape` removed a backslash from Spark's unquoted cells

**Found by** the tester of the clients and connectors.

**Symptom.** `\\server\share` was stored with one leading backslash. A cell that ended with a backslash took its delimiter or line end.

**Cause.** One option stood for two dialects. Spark escapes only between quotes, and MySQL everywhere.

**Fix.** `--escape-scope quoted|all` states the dialect. Without it, a part of a file that has a valid, different reading in both is refused if it has a quoted field or a sequence that no dump writes.
Refusing all such parts would have stopped MySQL's dumps, which the manual told users to load with `--escape` alone, so those keep their reading and get a notice.
Choosing Spark's reading from the same evidence would be wrong for Python's writer, which both quotes and escapes outside quotes.

A test of this fix found that each range of 32 MiB was judged alone, so a quoted field at the start did not protect `\\server` at the end. A reader now combines the evidence of its ranges.

That still lost a backslash in three cases: the two kinds of field were read by different nodes, or were in different files, or a file of Spark had no quoted field at all. The evidence is now part of each reader's report,
and the client judges the whole input before the commit. It also needs a positive sign of a dump: `--null-value '\N'`, or a row that is valid only with escapes outside quotes. A Spark file with that NULL, and without a quoted field
or a single backslash in the whole input, has the very bytes and options of a dump, and is read as one, with the notice.

The option cannot be removed. `"a,b"` above an unquoted `\\host` is what Spark writes for two backslashes and Python's `csv` for one, so only the user knows. Taking `--quote '"'` for Spark's dialect would silently change
the result of commands that 0.3.0 ran correctly.

**Cost.** One more option, which `--on-nodes` takes only at cluster version 9, because older nodes would ignore it. A dump with `\\` and without either sign needs it, or `--quote none`.

**Test.** `EscapeScopeTest`. `CsvSplitterTest` mixes both kinds of field, and now states the scope `all`.
