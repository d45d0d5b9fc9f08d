# Parquet in and out

**Problem.** `run` converted every cell to text and back, so each type without an exact text form was
refused (lists, structs) or damaged (INTERVAL). Parts written by pandas also differ in type: integers
become doubles in a part with a NULL, and `7` then conflicted with `7.0`.

| Question | Choice | Rejected |
|---|---|---|
| Columns without a rewrite | Copy their chunks and their footer entries, as Thrift structures | The library's `appendColumnChunk`, whose footer model loses INTERVAL |
| Which chunks to encode | All of a column that has any rewrite | Only the changed chunks: a required column that gets a NULL needs definition levels in every row group |
| Nested values | JSON in both directions, so rules may name them | Opaque bytes, which are useless after `load` |
| Maps | An array of entries | An object: keys may be structs or repeated |
| Numeric types that differ | One normal form for that column of that input | One normal form always, which would change the stored `12.50` of every decimal |
| A rewrite in a Hive partition column | An error for directory output | Moving rows between files, which rules out copying chunks |

Wrong guess: dropping all key-value metadata when one column's type changes looked safe, but pandas then lost the
time zones and durations of the other columns. Arrow tolerates a stale type, so only Spark's schema is dropped.

Across separate loads, `7` and `7.0` still differ, because a table stores no types. A logical type that is
newer than the library is dropped from the output, because Thrift skips it; its bytes are kept.
`run` still reads and loads the columns that no rule names. Skipping them is the next gain in speed.

## apache/parquet-testing

Each `data/**/*.parquet` file but `large_string_map.brotli.parquet` (cells of 1 GiB) was read, copied, and
encoded again, and every cell was compared with pyarrow 25's. pyarrow reads 78.

| Files | Result |
|---|---|
| 71 | Equal cells; timestamps were compared to the second |
| 2 with empty pages | We read the documented three rows, and pyarrow none |
| `int96_from_spark` | We read the documented years 9999 and 290000, and pyarrow overflows |
| `nested_structs.rust` | Read, but Python cannot represent its dates. Its outputs equal the input in pyarrow |
| 2 with wrong checksums; `nation.dict-malformed` | Refused |

In pyarrow all 75 copies equal their input. Five files that pyarrow refuses are read too.
