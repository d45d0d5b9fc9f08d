# Parsing CSV, COPY and Parquet

All figures are from four cores of a virtual machine with a load average of 30 to 190, where the same loop took up to twice as long from one minute to the next. The rows are `insurer`'s, with 65 columns and 580 bytes.

## COPY FROM

It was slower than at `703d3f02`. The search for literal quotes had been added to a parser that read one character per call, created two strings and a value per cell, and ran twice: once to check the data, and once to load it.

It now splits a reused buffer in place, creates only the cells that the checks read, and searches for literal quotes only in the first read. 300,000 random inputs gave the old parser's cells, errors and notices.

| 250,000 rows through `psql` on three new nodes, alternately | Seconds | CPU-seconds of the nodes |
|---|---|---|
| `703d3f02` | 13.1, 13.7, 14.1 | 22.4, 21.9, 23.8 |
| `3d878d91` | 20.3, 17.3, 16.8 | 35.3, 26.6, 27.2 |
| **`7bffd69a`** | **5.0, 4.8, 6.0** | 13.5, 12.6, 15.1 |

Parsing only once would need a second spool, or the memory of the load while a slow client sends. Parsing on several cores would need 16 MB for each. Neither was built.

## CSV

The library decodes every byte to a character, and the handler encodes it again. `PlainRowParser` now splits the lines that need no check in the bytes as they were read, and the library reads all others, one line at a time.
So headers, bad rows, escapes and records of several lines still have one implementation. The test compares both with the same text in UTF-16, on 30,000 random files when it was written.

| CPU time | Reading one row, warm, µs | The client of a load of 3 million rows, s |
|---|--:|--:|
| Before | 5.6 | 30.6, 25.7 |
| Plain rows | 2.9 | 23.4, 23.0 |
| ... and the search for splits a word at a time, and no reordering of ordered columns | 2.9, 2.4 | 17.4, 22.2 |

The last step's gain is within the noise. The node needs 27 to 29 s for those rows, before and after. Files with an escape character or another encoding gain nothing, nor do lines with a doubled quote.

A trap: the first design counted lines by itself. The library counts a CR and a later LF in one quoted field as one line, so two rows could have had the same position, which also identifies a block.
The plain rows now continue the library's number, and only after a record of one line.

## Parquet

Nearly half of the client's time was in fetching a string: three dependent cache misses into the library's dictionary, and a check of its UTF-8, for every cell. `DictionaryCells` keeps the text of each entry that has been converted, in one array.

| CPU time | Reading one row, warm, µs | The client of a load of 3 million rows, s |
|---|--:|--:|
| Before | 22.3, 24.4 | 78.3, 80.2, 80.6 |
| Kept text | 16.2, 12.5, 15.5 | |
| ... and all columns of a row prefetched in one loop | 10.4 | 60.8, 74.5, 54.3 |

Dates and decimals with a dictionary are formatted once per entry too, which was not timed. The text takes up to a sixty-fourth of the heap per reader, and is not reserved.
Parquet still costs the client over twice as much as CSV. The rest is spread over the library's readers, which decode one value per call.

## Failures on the node

A node's part is about 3 µs per row when it is warm. Each of these gave the same segment bytes, and was dropped.

| Attempt | Result |
|---|---|
| A column's cells in pages, instead of one growing array (`b6c868b3`) | 721 instead of 2,166 allocated bytes per row, and a quarter less CPU time in a benchmark of the builder. On a real node, both running at once, the collector copied the pages: 1,125 against 1,037 samples in a first load, and 824 against 673 in a second |
| Matching symbols without a branch | 513 against 370 samples |
| Listing the interner's misses in a loop of their own | 2.7 against 2.4 µs per row |

Interning takes 8 ns for a cell of a small dictionary, 45 to 80 ns for an identifier, and 270 ns for an email address: 1.5 µs per row, mostly cache misses.

## What stands in the way on 64 machines

The load took 135 and 140 s, of which the median node needs about 70. The last three machines need twice its CPU time, and nothing moves a shard's encoding during a load. The generator is 30% of the loading threads' time.
On one node with many cores, a shard gains a worker only every 262,144 rows, because it does not know the size of its input. By estimate that costs 2 s of a load of 10 million rows on 16 cores.
