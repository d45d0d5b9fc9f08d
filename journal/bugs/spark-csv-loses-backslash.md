# `--escape` removed a backslash from Spark's unquoted cells

**Found by** the tester of the clients and connectors.

**Symptom.** `\\server\share` was stored with one leading backslash. A cell that ended with a backslash took its delimiter or line end.

**Cause.** One option stood for two dialects. Spark escapes only between quotes, and MySQL everywhere.

**Fix.** `--escape-scope quoted|all` states the dialect. Without it, a part of a file that has a valid, different reading in both is refused if it has a quoted field or a sequence that no dump writes.
Refusing all such parts would have stopped MySQL's dumps, which the manual told users to load with `--escape` alone, so those keep their reading and get a notice.
Choosing Spark's reading from the same evidence would be wrong for Python's writer, which both quotes and escapes outside quotes.

**Cost.** One more option, which `--on-nodes` takes only at cluster version 9, because older nodes would ignore it.

**Test.** `EscapeScopeTest`. `CsvSplitterTest` mixes both kinds of field, and now states the scope `all`.
