# The format of scan pages

## Problem

The first scan of 1,000,000 insurer rows through the Java client took 13 s. The cursor read one shard
at a time, and the node decoded each row cell by cell, with up to four allocations per cell.

## Changes

Measured with `testkit/run scan.ScanBenchmark DIR TABLE email` on 3 local nodes. The machine had 32
virtual cores and a load average of 40 to 60 from other work, so CPU time is the steadier figure. Each
cell gives three runs. The first two variants alternated; the third ran after them.

| Variant | Wall time, s | Node CPU, s | Client CPU, s |
|---|---|---|---|
| Row by row, one shard at a time | 14.4, 14.4, 13.8 | 13.5, 13.1, 12.7 | 2.3, 2.2, 2.2 |
| Chunks of 1,024 rows by column; pages of up to 8 shards in turn | 2.8, 2.4, 3.4 | 7.7, 7.5, 7.2 | 3.0, 3.0, 2.8 |
| ... and cells of small dictionaries sent once per chunk, codes read as ranges | 2.0, 1.7, 1.6 | 5.2, 5.5, 5.1 | 2.0, 2.1, 2.1 |

In the second variant, reading the shards in turn accounts for the wall time below the CPU time, and
the columnar decoding for the CPU time. I had expected that removing the allocations would gain a factor
of five. It gained 1.7: the profile then showed the dictionary look-ups in mapped memory, so the third
variant avoids them for columns with at most 256 values. The second variant also cost the client more, for
transposing the chunk, and the third won that back.

A CSV `export` already read all shards in parallel. It went from 6.3-6.5 s to 3.7-5.5 s.

## Not built

A scan cannot continue on another replica, because replicas compact independently and order their rows
differently. Returning rows in key order would allow it, but needs a sort per scan and random access
to every column.
