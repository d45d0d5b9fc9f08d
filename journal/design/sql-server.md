# The SQL server's threads, speed and start-up cost

## Problem

The Java client's scans, loads and administration calls block, and a Netty thread must not. The
server must also stay cheap on nodes that no SQL client uses, since 400 of them share one machine.

## Threads

Netty decodes messages into a bounded queue, and each connection has a virtual thread that runs plain
blocking code. Backpressure is that thread waiting for its previous buffer to be sent.

| Variant | Result |
|---|---|
| Platform threads for sessions | 5,300-6,300 reads/s against 5,000-7,000 with virtual threads (`pgbench -c 16`, one node, busy machine, three alternating runs). No difference. |
| One Netty thread instead of three, to batch wake-ups | About 10% less CPU per read on the busy machine, but 26,800 against 26,900 reads/s on a quiet one. Not kept. |

A profile of point reads is flat: no method has more than 4% of the samples.

## Scans: two attempts that were not kept

Relative to the Java client, SQL reaches 0.78 of the writes, 0.59 of the reads and 0.35 of the scan
rate, so scans were the largest gap. The guess was that the session's thread idles while pgjdbc
processes a fetch, and decodes and encodes in sequence. Both attempts read 1 million rows from one
node, alternately with the old code, on a machine without an idle core.

| Attempt | Median before | Median after |
|---|---|---|
| Decode batches of up to 1 MiB ahead on a second thread (commit 14f50c3, since removed), 7 runs, fetches of 10,000 rows | 1.84 s | 2.06 s |
| The same, with `COPY TO` | 1.43 s | 1.38 s |
| Write cells into the buffer's array instead of through `ByteBuf`, 8 runs | 2.10 s (1.58-2.85) | 1.90 s (1.74-2.76) |

Neither is outside the noise. With idle cores (`AccessBenchmark`, three alternating runs), reading
ahead raised the scan from 0.62 M rows/s (0.59-0.63) to 0.71 M (0.62-0.74). A gain of 14% there and
none on a busy node did not justify a second thread and two more batches in memory per scan.

The headroom is probably small: the same pgjdbc loop reads only 1.4 times as
fast from PostgreSQL, and the node's three hottest methods decode the shard's dictionaries.

## TLS record size

psycopg hung on some result sizes, and only with TLS. Netty writes records of 16 KiB and PostgreSQL of
8 KiB. libpq can read part of a larger final record and then wait on the socket for bytes that its TLS
library already holds. Records are now limited to 8 KiB. The first tests missed it because their large
results went through pgjdbc, and the first regression test passed without the fix too.

## Start-up

A node only binds the two ports. JSqlParser, the SCRAM verifiers and the TLS context are created for
the first connection that needs them.

Micrometer was first loaded by the first row request. That was wrong, because under load every node
gets one: loading it and serving one scrape took 20-25 MB of resident memory and 0.9 s of CPU, which
extrapolates to 9 GB for 400 nodes. It is now loaded by the first scrape, which replays the latest
4,096 requests so that its histograms are not empty.
