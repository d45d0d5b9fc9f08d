# Backups on separate machines

## Question

On one machine, a backup to an S3 store raised the request p99 by a factor of 4 to 10. The store shared the node's disk, memory bus and kernel there, and
the machine has only one disk. Does a backup of 100 MB/s per node at most double the p99 if the store has a machine of its own?

Three nodes of two cores, a client and the store are the smallest cluster with replicated writes.

## Method

15 million insurer rows (seed 73519), full backups of 3.35 GB, and `bench backup --rate 500`. SeaweedFS 4.18 had eight cores and its data on tmpfs, over HTTP.
Each round restarted the nodes with one build, and took two backups. The old build is `89c09be8`, and the new one adds only the metaspace threshold
and the yields of [online backup](../design/online-backup.md#the-first-backup-paid-for-a-full-collection). The machines were slow: the idle p50 was 4 to 13 ms, and 0.6 ms on one machine.

**Mistake.** The rounds followed the clock, and allowed 120 s for the nodes' warm-up, which took up to 167 s under requests. It overlapped the idle or the busy period of the runs that are marked.

| Build | Backup | MB/s per node | Read p99 idle; busy, ms | Write p99 idle; busy, ms | Factors |
|---|---|--:|---|---|---|
| New | First, beside the warm-up | 74 | 58; 40 | 65; 51 | |
| New | Second | 85 | 31; 59 | 32; 69 | 1.9, 2.2 |
| Old | First | 79 | 12; 87 | 15; 108 | 7.0, 7.0 |
| Old | Second | 79 | 35; 126 | 46; 149 | 3.6, 3.2 |
| New, paced at the socket | First, beside the warm-up | 53 | 154; 219 | 222; 265 | |
| New | First, beside the warm-up | 45 | 49; 120 | 59; 142 | |
| New | Second | 91 | 18; 47 | 23; 50 | 2.6, 2.2 |

The next round's restart of all three nodes interrupted an eighth backup. It continued afterwards and ended after 49 s; 1,142 requests timed out, and no write was lost.
With the old build each node had one full collection of 194 to 260 ms, here during the warm-up, and one node had another during the load. The new build had none.

## Answer

**Not quite: the factors are 1.9 to 2.6, at 85 to 91 MB/s.** Those are two runs, whose idle p99 differs by more than the miss. The p50 doubles too, so all requests are slower, not a few.

The limit was not isolated. The suspect is the cost per packet of these machines' network: the AWS SDK writes 4 KiB per system call, with `TCP_NODELAY`, which is 322,000 writes for 1.3 GB.
The next measurement should alternate that with [larger writes](../design/online-backup.md#rejected-larger-socket-writes) in one warm process, and sample the CPU time and packets of the store too.

The nodes that were stopped 10 s after a pass logged four column indexes as corrupt at their start. They were probably files that the stop had left unfinished; all shards had a leader after about 3 s.
