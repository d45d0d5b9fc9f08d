# A valid Parquet file with long cells ended the node that read it

**Found by** the tester of clients: `load --on-nodes` of 3,000 cells of 100 kB, written by pyarrow with its defaults, on heaps of 512 MiB. A file of 818 bytes with one list of
20 million equal numbers did the same.

**Cause.** The heap estimate assumed that a writer checks a page's size every 100 values, as parquet-java does. pyarrow does so every 1,024, and DuckDB has its own rule. The JSON text of a
list was built whole before any limit applied.

**Fix.** `PageSizes` reads the page headers of each chunk over 2 MiB, which state the sizes, so no writer's habit is assumed. A row group that does not fit the budget is refused. A list's
text ends the file with an error at 2 million characters.

**Cost.** One read of 512 bytes per page. It was not measured.

**Test.** `ParquetFileTest.heapEstimateCoversAPageOfManyLongCells` and `hugeListIsRefusedBeforeItsTextIsComplete`.
