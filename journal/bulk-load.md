# Bulk load and export

**Problem.** A load of 10 million rows (5.8 GB of CSV) has to beat Spark's conversion to Parquet, 54 s
on 16 cores, with three fsynced replicas. The same code has to fill 800 shards from 400 nodes with
3.5 GB heaps, commit atomically, and name the file and line of a bad row.

## Design

| Decision | Rejected alternative | Reason (not measured) |
|---|---|---|
| Rows go to the shard's leader, which builds segments; followers fetch the files | Rows through the Raft log | Each replica would encode every row, and the log is on the heap |
| | The sender builds the segments | 400 senders x 800 shards give 320,000 tiny segments, and nobody sees duplicate keys |
| A block is 32 MB / shard count, at most 256 KB | A fixed size | 256 KB x 800 shards is 200 MB per thread |
| Each row carries a 64-bit tag: node, split, line | Searching the input after an error | The tag names both lines of a duplicate, and makes `first` and `last` independent of arrival order |
| A shard stages only if it has exactly the rows that the senders counted | Senders report failed shards | One check covers lost blocks, restarts and leader changes |
| A later attempt repeats only the failed shards | Failing the load | Among 800 shards, some leader changes during a long load |
| `run` applies the log to a second read of the input | A hidden order column, then an export and a sort | No sort, and Parquet types come from the input's schema |

## One large file

The first version read each file on one thread, and the generator writes 16 files, which hid that.

| 10 million rows, 8 nodes, 16 idle cores; alternating runs | Seconds |
|---|---|
| One file, one thread (0bbb7e5) | 65.2, 61.3, 57.2 |
| One file in 32 MB splits (e1dfa8c; the change is 1be6faa) | 20.1, 18.0, 16.6 |
| 16 files (e1dfa8c) | 16.6, 16.5, 16.7 |

Wrong guess: FastCSV's 275 MB/s suggested 21 s on one thread. With hashing and block encoding, one
thread reaches 95 MB/s.

A split must not begin inside quotes. Counting quotes fails on `5" disk` in an unquoted field, so
`CsvSplitter` follows the parser's rule that a quote opens only at the start of a field. FastCSV's
own index would do, but it has to finish before the first row is parsed; it was not tried.

## Parquet

These are single runs with 2 million rows on a heavily loaded machine, so only the ratios count.

- Merging the per-shard parts into one file had not finished after 200 s, with 158 s of system time.
  With parquet-floor's input file in place of parquet-java's `LocalInputFile`, the whole export took
  15 s. Tests on small files had not shown it.
- Reading one file took 50 s on one thread and 16 s with a split per row group.
- In the client, Parquet still costs about three times the CPU of CSV: 53 against 19 core-seconds to
  load, and 84 against 25 to export. The library handles one value at a time.

## Bugs that tests found

- A leader that stepped down while staging returned OUTCOME_UNKNOWN, which is not retryable, so the
  load failed although staging twice is safe. `BulkLoadTest` found it by restarting a node at each step.
