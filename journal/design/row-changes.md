# One record of row changes

The undo of a load, the change feed and a cell's provenance all ask what changed in a row, when and through what. A cell's history
cannot answer: it keeps three changes, forgets values above 512 bytes, and ends with its row.

## Options

| Option | Result |
|---|---|
| Keep the layer stack before each load | No work at night, but 210 stacks keep 210 generations of deltas. The five retained pass snapshots already double a table's files |
| Record old cells when a write is applied | A write reads nothing today, on any replica. A point read of the old row takes 13 to 180 µs, against 1 to 2 µs for the write |
| Record a load's changes while it is staged | A load is ordered at its commit, so writes in between would make the old cells wrong |
| Derive each change from two point reads | Simple, and independent of the merge. At 30 µs per row of 65 columns without verification, it would take several times the merge's 12 to 15 µs (an estimate from docs/storage.md; not built) |
| **The compaction records what it merges** | Chosen. Only the leader computes it, all replicas share the files, and checkpoints name them, so backups and rebuilds need nothing new |

## What is recorded

Only loads need cells. A client's old values are never restored, and the change feed reads the current row, so a write costs its key
and position. A patch is its own log.

An initial load would write 4 billion keys just before the first pass. It writes one marker instead, and readers find its rows by the
insert position in their histories. The price is that such a load has no file numbers. Below 8,192 rows the keys are listed, because one
shard of a small table can be empty when the second load arrives.

A cursor is one log position per shard. A table version would be shorter and a consistent cut, but only a commit raises it, and a
reader must not take the table's lock. Positions also survive a split, in which a child's continue after its parent's.

The blocks are records of the existing `Archive`, which bounds the file count and compresses. It has no index by row key: that takes 8 bytes
per change, and provenance can find the load from the time in the cell's history.

## Cost

`StorageBenchmark` with 1 million rows and only its feeds: 16 nights of 30 loads that upsert 5%. CPU time per upsert in the last 14 nights, in three alternating
runs on a busy machine. A temporary build without the record is the baseline.

| Build | Merge and compaction, µs | Of which writing the archive |
|---|---|---|
| Without the record | 16.0, 15.6, 14.7 | 0 |
| Merging archive files at each compaction | 17.0, 17.3, 19.8 | 1.32, 1.46, 1.68 |
| **Merging six or more files, up to 8 MiB** | 15.4, 16.3, 17.0 | 0.56, 0.64, 0.66 |

The medians differ by 4.5%, and the worst pair by 16%. The directly timed archive is 4%, and a profile gives the sweep's encoding another 2%.

At `19b24129`, after the merge had become faster, four alternating runs took 13.0, 12.5, 12.7 and 12.6 µs per upsert with the record, and 12.7, 13.1, 11.7 and 12.1 µs without it. The
means differ by 2.3%, and the worst pair by 8%.

The first guess was the protobuf builders in the sweep. But a night's changes take only 0.2 µs per upsert to write, and the rest was the recompression of
earlier nights: the archive compares the uncompressed size of new records with the compressed size of its files, so it merged almost every time. Copying compressed
blocks would avoid all of that, but the key index cannot be rebuilt without the records.
