# Checking growth and shrinkage

## Simulator

| Mode | Seeds | Commit | Failed |
|---|---|---|--:|
| `--resize` | 10,000 to 11,999 | `80c78e6f` | 0 |
| `--split` | 20,000 to 20,599 | After `5e625091`, with the rate limit and the space check | 0 |

The 2,000 seeds had 12,000 faults of seven kinds, 1,007,948 acknowledged writes, and 35,957 passes and undos. A fifth of the seeds is expected to grow to 30 nodes, and the others to 6 or 10.

## Processes

`bench/resize_faults.py` grows 3 nodes to 30 and shrinks them to 5, under the history check with its transactions, at 100 writes and reads per second. Each fault lasts 5 s. After each resize it compares a second
table's export, two logs, exceptions and next pass with those from before. All processes shared four cores, so the latencies mean little.

| Seed | Growth | Shrinkage | Result |
|--:|---|---|---|
| 11794 | 91 s; two partitions | 129 s; a kill, a pause and three partitions | All promises held, and the second table was unchanged. None of 49,888 writes and 69,877 reads failed, and the slowest write took 9.9 s |
| 90077 | 92 s; two kills, two pauses and five partitions | 110 s; two kills, two pauses and six partitions | The same, but 73 of 37,597 writes and 104 of 52,687 reads failed as unavailable or of unknown outcome, and the slowest write took 15 s |

In the first run, one pass did not start within 60 s, because a split held the table's lock, and another timed out while nodes kept stopping. That run waited for `cluster status` between
two faults, which took up to 20 s, so the script now injects them from another thread.

In the second, at `4ae3f7f8`, a split held the lock for over two minutes. Both were [examined later](../bugs/moves-beside-dead-node-hide-leader.md). The growth counts as complete once the cluster has its new shards, so
the splits of the tables can overlap with the shrinkage.

The proxies of the fault suite cannot cut off added nodes, which learn the real addresses from the shard map. So each node gets a network namespace.

After those fixes, at `25162183`, seed 90077 grew in 164 s and shrank in 177 s, under 33 faults. All promises held, and the second table was unchanged. None of 61,849 writes and 86,631 reads failed, and the slowest write took 8.7 s.
The three splits held their locks for about 60, 88 and 50 s, and no pass gave up on a lock. At `89c09be8` they had taken 63, 125 and over 200 s. Each is one run on saturated cores. The 2,000 seeds were not repeated; 33 new ones passed.

## A pass after growth

Six nodes with 1.5 million `insurer` rows, on four cores of a busy machine. One cluster had grown from three, and the other was created at that size. Their full dry runs alternated, and each had 24,167 rewrites.

| Cluster | Runs 1 to 6, s | Runs 7 to 12, s | Their mean |
|---|---|---|--:|
| Grown | 9.97, 5.57, 4.64, 4.16, 3.25, 3.30 | 2.82, 2.31, 2.52, 2.30, 2.50, 2.58 | 2.51 |
| Created | 7.88, 5.61, 3.95, 3.18, 2.71, 2.89 | 2.96, 2.36, 1.99, 2.36, 2.23, 2.54 | 2.41 |

The difference is 4%. In the first six it is 18%; only the created cluster's nodes had all run a pass with rewrites before.

At `25162183`, with 1 million rows and a machine load that fell from 85 to 47:

| Cluster | Directly after the growth, s | After a restart of both, s |
|---|---|---|
| Grown | 12.47, 6.13, 4.71, 3.97, 3.30, 3.42, 3.60, 2.96, 3.81, 2.11, 2.01, 2.21 | 17.06, 6.48, 4.74, 4.42, 3.41, 3.16, 2.75 |
| Created | 8.90, 6.56, 4.85, 3.41, 3.60, 3.25, 2.49, 2.81, 2.36, 1.87, 1.72, 1.73 | 17.05, 6.38, 4.93, 4.78, 3.25, 2.79, 2.47 |

The first series differs by 16%, and its last six runs by 29%. In it the grown cluster always ran first, and three of its nodes had missed the first pass. The second, with equally cold nodes and a balanced order, differs by 1%.

## Earlier outages

At `80c78e6f` and `25162183`, the reproductions of these pass: a slow disk that kept its leaders, a certificate that does not match its key, an expired one, and alerts that missed a total outage. That of the expired certificate
needs an `openssl` that accepts `-days -1`, as 3.0.19 does. `CredentialsTest` covers the same case without one.

Those of a power loss with a dead member of the controller, and of a member's restart while a zone is down, still failed at the former. The model checker found
[two new counterexamples](../design/partial-reports.md) to the proposed remedy, and `cluster declare-lost` ends both waits.
