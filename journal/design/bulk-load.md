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

### Why one file was slower than 16

0.2.0 documented 23.1 s for one file and 13.4 s for 16, from one run each. These are alternating runs of the whole
command, with 8 nodes on 16 cores of a virtual machine that ran nothing else. An asterisk marks a round in which
the virtual CPUs waited for the host for over 25 s in all.

| 4 million rows, one file | Seconds | Client's user CPU, s |
|---|---|---|
| 74c2c49, one thread | 19.6, 19.1, 20.9 | 16.3, 20.0, 22.4 |
| ca6d25b | 6.9, 9.5*, 9.4* | 30.4, 40.1, 38.7 |
| ca6d25b without the start-up cache | 7.2, 10.7*, 9.9* | 22.7, 27.7, 29.4 |

So 0.2.0 was not slower than 74c2c49. Wrong guess: the start-up cache. It cost the client a third more CPU, but no time.

| 10 million rows | One file, s | 16 files, s |
|---|---|---|
| Boundaries scanned under a lock (f3b0848) | 30.2*, 14.5, 15.7 | 16.6*, 13.4, 13.6 |
| Each thread scans its split speculatively (1606b62) | 15.5, 13.0, 13.7 | 13.9, 16.0, 13.8 |

The scan takes 0.55 µs per row, which is 5.5 s of serial work on cores that the nodes compete for. With the
parallel scan, one file takes as long as 16. Testing eight bytes at a time instead gave 0.47-0.56 µs against
0.41-0.78 on a shared machine, and was dropped.

The client uses about 6.6 µs of CPU per row. Alone on one thread of a shared machine, parsing takes 2.2-3.4 µs,
and about two thirds of that are in FastCSV's loop over characters. A parser of bytes might save 2 µs, of about 23
for the client and the nodes together; it was not tried.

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
