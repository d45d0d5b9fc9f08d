# Loads and Parquet exports on all cores

A node leads two shards, and both jobs ran one thread per shard. The figures are single runs on a shared machine with a load average of 60 to 100.

## Loads

| Option | Result |
|---|---|
| Encode a segment's columns in parallel | Encoding is 9 of 23 CPU-s per 10 million rows. Reading rows and the fsyncs stay serial |
| Several workers per shard, each with segments of its own | Chosen. It parallelizes everything, and shares only the search for duplicate keys |

A worker is added only after 262,144 rows per existing worker, while the node has fewer workers than cores, and if the heap of a whole segment can be
reserved. So small loads and small heaps keep their segment sizes. A block is acknowledged when a worker takes it, so that writing one
segment does not stall its sender.

Generating and loading 10 million rows on one node with 8 cores and a heap of 7.2 GB took 22.2 s, against 51.5 s at 703d3f02. The data directory
had 2,168 MB against 1,996 MB, after a pass in which other changes differ too.

The filter of added keys has a fixed size, so it saturates after some tens of segments. Each row then probed each earlier segment by a separate call.
Those probes are now batched. They still grow with the square of the segment count, and no load of that size has been timed.

On two cores the load has become slower, although its own work has not. Six million rows took 51 s at `703d3f02` and 70 s at `b649bf09`, in one run each.
Generating and encoding took 40 and 42 CPU-s. The warm-up, the compiler and the collector took 45 and 73 meanwhile. On 64 machines the load
took 204 and 238 s.

The warm-up now pauses while a node with few cores takes rows. Six million rows then took 30 s on two cores, and 4 million took 17.0 s against 27.4 s
at `703d3f02`, in one run each. **That work has only moved:** a first pass that began 10 s after the load took 20.6 s, beside the column indexes and the compiler.
On 400 machines the median shard was written after 123 s and the last after 236 s, because its machine lost half of its CPU time.

**The load's own work is not twice as fast.** See the [comparison](../measurements/merge-on-two-cores.md). A row takes 6.6 µs: 2.2 in the generator, 1.5 in interning, 1.0 in copying cells and 0.8 in symbol compression.
On a cluster, replication and the disk add about half as much again.

## Parquet export

The first guess was that Snappy or the scan was the limit. In fact 16 of 37 CPU-s were lookups in the library's dictionaries, which miss the cache when
a record alternates between 65 of them. `StringRowWriter` buffers a row group and passes one column at a time to the library's column writer.

| 1.5 million rows, two shards | CPU-s of the writing threads | Elapsed | File |
|---|--:|--:|--:|
| Record writer | 37 | 20.6 and 28.1 s | 265.9 MB |
| One column at a time | 20 | 17.7 s | 265.6 MB |
| And up to four columns at once | | 13.7 s, directly before the 28.1 s | |

pyarrow reads equal tables from both files. What remains is the library's dictionary (5 s), statistics (2 s) and one object per cell of the scan (3 s).
Passing the scan's column chunks to the writer would remove the last.

With column chunks passed to the writer, one file of 4 million rows from one node, with the node and the command on four cores, took 20.3, 22.2 and 23.2 s.
`703d3f02` took 69.2, 52.4 and 58.6 s directly before. The command uses 37 to 42 CPU-s and the node 24, of which 10 decode dictionary entries. Sending each
segment's dictionaries once would save most of those and 8 in the command. It was not built, because the goal of twice the speed is met.
