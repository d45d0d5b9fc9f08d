# `--escape` removed a backslash from Spark's unquoted cells

**Found by** the tester of the clients and connectors.

**Symptom.** `\\server\share` was stored with one leading backslash. A cell that ended with a backslash took its delimiter or line end.

**Cause.** One option stood for two dialects. Spark escapes only between quotes, and MySQL everywhere.

**Fix.** `--escape-scope quoted|all` states the dialect. Without it, a part of a file that has a valid, different reading in both is refused if it has a quoted field or a sequence that no dump writes.
Refusing all such parts would have stopped MySQL's dumps, which the manual told users to load with `--escape` alone, so those keep their reading and get a notice.
Choosing Spark's reading from the same evidence would be wrong for Python's writer, which both quotes and escapes outside quotes.

A test of this fix found that each range of 32 MiB was judged alone, so a quoted field at the start did not protect `\\server` at the end. A reader now combines the evidence of its ranges.

**Still open.** With `--on-nodes`, the nodes divide one shared file and do not exchange that evidence. If the quoted fields and the doubled backslashes are all in the ranges of different nodes, the
load drops a backslash, with a notice. `EscapeScopeTest.evidenceOfAllReadersCounts` shows it. The nodes' reports would have to carry the evidence to the client.

**Cost.** One more option, which `--on-nodes` takes only at cluster version 9, because older nodes would ignore it.

**Test.** `EscapeScopeTest`. `CsvSplitterTest` mixes both kinds of field, and now states the scope `all`.
