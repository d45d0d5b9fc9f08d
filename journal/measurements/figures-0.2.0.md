# The speed figures of 0.2.0

The two pages as released. They have the only runs on 64 and 400 machines and on 1,000 nodes.

## Scaling

One full pass over 4 billion rows on 400 machines takes **36 s** under 20,000 writes/s, on nodes that have
run passes before. The goal is 30 s. One machine has the comparison with Spark and DuckDB.

### Method

Each node runs on its own virtual machine (2 cores of an AMD EPYC, 8 GiB), at commit `207741d` with default
settings, TLS, three replicas and fsync. The round trip is 2 ms or more, the network's tunnels use the nodes'
cores, and machine speeds differ by up to a factor of two. The table has 10 million insurer rows per node,
70 rules and 1% dirty rows. One zip and one undeclared placeholder phone each cover 0.75% of the rows.

After deploying the nodes, run `fdrepair bench client --cluster DIR` on six client machines
of 4 cores, and this on a seventh:

    fdrepair bench --cluster DIR --rows 4000000000 --cores 800 --clients 7 \
        --write-rate 20000 --read-rate 5000 -P placeholder-share=0.0075 \
        --warmup-time 25s --idle-time 10s --warmup-passes 3 --audit-rows 5000000

The clients had `JAVA_OPTS="-XX:-UseG1GC -XX:+UseZGC -Xms2g"`. The smaller clusters had the same request
rates per node.

`bench` generates the table on the nodes from a new seed, and sends open-loop requests with Zipf-distributed
keys. After the pass it reads back every written row and verifies the whole snapshot. It also audits whole
shards against the ground truth and the rewrite log; `bench audit` does that for further shards.

The warm-up passes are dry runs. They leave compiled code and cached pages behind, but no results. Two costs
lie outside the timed pass: the load stores a hash for each row, and compaction merges the
patch into the segments after the commit.

### Results

Each column is one run. All three had no violation, no lost write and no log mismatch.

| Machines | 16 | 64 | 400 |
|---|--:|--:|--:|
| **Timed pass** | **21.3 s** | **25.1 s** | **36.1 s** |
| The passes before it, in seconds | 38, 24, 22 | 47, 28, 27 | 143, 49, 45, 43, 39 |
| Rewritten cells | 3.8 million | 15.0 million | 94.0 million |
| Bytes shipped per row | 17.1 | 21.1 | 26.7 |
| Busiest node's bytes / mean | 1.01 | 1.03 | 1.03 |
| Precision, recall on 5 million audited rows | 0.990, 0.982 | 0.991, 0.983 | 0.992, 0.985 |
| Load | 122 s | 151 s | 200 s |
| `verify` | 89 s | 98 s | 117 s |

On 400 machines, up to ten machines had broken links during the first four passes, which reached them through
other nodes. The fourth was committed and then undone, because a client could not reach a node to check its
writes. The last two passes ran on the same table after the links had recovered.

On 16 machines the first pass of `v0.1.0` took 164 s, 4.3 times as long as the first pass above.

#### Phases at 400 machines

The lower bound is calculated for two cores: 8 ns of CPU per shipped byte, 4 ms per round, and 3.6
core-seconds for the screen's hashing and checking. It allows nothing for deciding the repairs.

| Phase | Seconds | Bytes per row | Rounds | Lower bound, s | Time / bound |
|---|--:|--:|--:|--:|--:|
| Snapshot and open | 0.4 | 0.0 | 1 | | |
| Screen | 16.2 | 16.6 | 15 | 2.5 | 6 |
| Count | 2.4 | 2.6 | 6 | 0.13 | 19 |
| Inference | 13.2 | 5.1 | 40 | 0.36 | 36 |
| Classes and recheck | 1.2 | 0.1 | 27 | 0.11 | 11 |
| Stage | 0.8 | 2.3 | | 0.09 | 9 |
| Prepare and commit | 0.2 | 0.0 | | | |
| Outside the phases | 1.5 | | | | |

CPU time and the slowest machine of each round limit the pass, and the network does not.
[journal/measurements/scale-runs.md](scale-runs.md) has the analysis.

#### Request latency

In milliseconds. No request failed.

| Machines | Period | Read p50 | Read p99 | Write p50 | Write p99 | Slowest request |
|--:|---|--:|--:|--:|--:|--:|
| 16 | Idle | 7 | 25 | 7 | 35 | 92 |
| | Pass | 7 | 37 | 8 | 44 | 184 |
| 64 | Idle | 6 | 19 | 7 | 23 | 90 |
| | Pass | 6 | 44 | 8 | 56 | 255 |
| 400 | Idle | 6 | 19 | 8 | 20 | 102 |
| | Pass | 8 | 51 | 10 | 60 | 507 |

The goal of a p99 under 25 ms is missed. The machines use most of that without a pass, and a pass adds busy
cores and garbage collection pauses. [journal/measurements/request-cost.md](request-cost.md) compares the
latency with that of a bare TCP relay.

### Losing a machine

The 400-machine pass was undone and repeated, and one machine was destroyed about 20 s into it. The pass
started again 8 s later, and committed the same number of rewrites after **68 s** in all, 1.9 times the time
above. It passed every check, and no request failed.

| Over the whole pass | p99 | p99.9 | Slowest |
|---|--:|--:|--:|
| Reads | 56 ms | 108 ms | 2.1 s |
| Writes | 67 ms | 127 ms | 2.2 s |

A pass has no checkpoints, so a later loss costs correspondingly more.

### 1,000 nodes

One run on 100 of the same machines with 10 nodes each (`node --memory 400m`,
`FDREPAIR_NODE_JAVA_OPTS=-XX:TieredStopAtLevel=1`). It had the coordination code of `e3d2246`, and an engine
that needed twice as many rounds as the one above. It passed every check.

    fdrepair bench --cluster DIR --rows 10000000 --cores 200 --write-rate 1000 --read-rate 500 \
        -P placeholder-share=0.0075 --audit-rows 200000

| Measure | Result |
|---|---|
| Third pass, with 0.2 cores per node | 63 s, in one attempt |
| Coordination: snapshot, starting the workers, stage and commit | 4.2 s of that |
| Sockets | 3,186 on the controller's leader, and 114 to 150 on the other nodes of its machine |
| CPU of the controller's leader | 0.08 cores when idle, and 0.15 in a pass |
| Bytes shipped per row, mostly headers at 10,000 rows per node | 515 |

## Performance on one machine

On 10 million rows, while it serves 4,000 requests/s, a pass is **6.3 times as fast as Spark and 1.7
times as fast as DuckDB**. Both speed targets are missed.

| Target | Result |
|---|---|
| 15 times as fast as Spark, 5 times as fast as DuckDB | **Missed** |
| At most 35 bytes shipped per row | Met with 1% dirty rows, exceeded from 5% |
| Ten times the rows take at most 12 times as long, with the same heap | Met: 2.3 times |
| A node whose data exceeds its memory finishes | Met for the heap; the page cache was not limited |
| 400 node processes complete a pass | Met |
| A CSV load takes no longer than Spark's conversion to Parquet | Met: see the commands' times |
| At most 200 bytes per row and replica on disk | Met |

Unless stated otherwise: 8 nodes and the request generator on 16 of the 32 virtual CPUs of an otherwise
idle AMD EPYC (family 25) guest with 125 GiB, JDK 25, the insurer workload with 1% dirty rows and a new
seed, three replicas, 2,000 reads/s and 2,000 writes/s. No `bench` run on this page had a violation, a
lost write, a log mismatch or a failed request during the pass.

### The full pass

    taskset -c 0-15 ./fdrepair bench --nodes 8 --rows 10000000 --warmup-passes 2 \
      --idle-time 2s --audit-rows 1000000

Median (range) of three alternating runs. The last column adds `--write-rate 400 --read-rate 100`, the
write rate per node of the 400-machine run. At that rate, v0.1.0 took 10.3 s in one run.

| | v0.1.0 | `207741d` | `207741d`, 400 writes/s |
|---|---|---|---|
| Pass, s | 13.72 (11.07-14.36) | 5.22 (4.92-5.69) | 3.74 (3.47-3.82) |
| First pass after start-up (a dry run), s | 24.8 (22.1-31.8) | 10.6 (9.4-11.9) | 7.2 (6.8-7.5) |
| Bytes shipped per row | 17.2 (17.1-17.3) | 13.8 (13.8-13.9) | 13.8 (13.8-13.9) |
| Generate and load, s | 14.3 (13.1-26.7) | 9.3 (8.2-10.4) | 8.7 (7.7-9.3) |
| `verify`, s | 11.6 (8.6-17.5) | 10.0 (8.3-10.9) | 9.3 (8.9-9.9) |
| Read p99, idle, ms | 7.9 (7.7-16.8) | 4.4 (4.2-4.4) | 3.7 (3.1-4.9) |
| Read p99 during the pass, ms | 86 (80-104) | 45 (31-46) | 17.9 (16.6-23.5) |
| Write p99, idle, ms | 11.5 (9.3-21.3) | 6.4 (5.8-7.2) | 7.5 (6.8-7.8) |
| Write p99 during the pass, ms | 97 (93-114) | 54 (44-60) | 25.1 (24.0-25.2) |
| Precision, on 1.25 M rows | 0.991 (0.988-0.992) | 0.988 (0.985-0.989) | 0.989 (0.989-0.990) |
| Recall | 0.977 (0.975-0.978) | 0.977 (0.975-0.978) | 0.977 (0.976-0.978) |

Unlike v0.1.0, `207741d` sends requests for 5 s before it measures the idle latency, and audits while
`verify` runs. **One part of its work is outside the timed pass:** the load stores
a hash of each row, which does not depend on the rules. Precision is
[slightly lower on equal seeds](one-machine-runs.md) too, mostly because of
[a limit on inference's table scans](inference-cost.md#what-the-scan-budget-trades).

| Phase at `207741d` | Seconds | Seconds at 400 writes/s | Bytes per row |
|---|---|---|---|
| open | 0.22 (0.17-0.25) | 0.06 | 0.0 |
| screen | 2.68 (2.61-3.06) | 1.96 (1.92-2.05) | 8.6 |
| count | 0.38 (0.30-0.41) | 0.23 (0.20-0.26) | 1.5 |
| inference | 1.47 (1.47-1.60) | 1.06 (1.04-1.18) | 2.1 |
| classes | 0.07 (0.06-0.08) | 0.06 (0.05-0.06) | 0.0 |
| stage | 0.13 (0.11-0.13) | 0.13 (0.11-0.13) | 1.6 |
| commit | 0.12 (0.11-0.15) | 0.04 (0.04-0.11) | 0.0 |
| snapshot, recheck, prepare | 0.04 | 0.04 | 0.0 |

### Spark and DuckDB

The baselines are separate programs, not in this repository. They ran on the same CPUs of the same
guest, between the runs above. Each repaired four times in one process; the median is of the last three.

    java InsurerWorkload.java --rows 10000000 --parts 16 --seed 80822 --output input
    SPARK_HEAP=24g taskset -c 0-15 baselines/run ENGINE --data input/data --rules insurer.fd \
      --output output --cores 16 --warmups 0 --runs 4 --export false

| | Repair, s | First repair, s | CSV load, s |
|---|---|---|---|
| DuckDB 2.0.0, in memory | 9.01 (8.65-9.44) | 9.70 | 12.2 |
| Spark 4.3.0 | 32.9 (29.2-35.2) | 38.2 | 41.9 |

DuckDB's first repair is faster than fdrepair's first pass under 4,000 requests/s. The baselines run
three sweeps of plurality votes, which leave 941 violating groups, without replication or concurrent
requests. Spark shuffles 255 bytes per row, uncompressed.

### Memory, error rate and schema

    taskset -c 0-15 ./fdrepair bench --nodes 8 --memory 3g --warmup-passes 1 --warmup-time 1s \
      --idle-time 1s --audit-rows 100000

Single runs at `e5762b3`. All but the first two had **another benchmark on the other 16 CPUs**, so their
times are rough and not comparable with those above.

| Options added or replaced | Pass, s | First pass, s | Bytes per row | Precision | Recall |
|---|---|---|---|---|---|
| `--rows 1000000 --memory 1g` | 2.6 | 5.0 | 18.5 | 0.997 | 0.975 |
| `--rows 10000000 --memory 1g` | 6.0 | 10.8 | 13.8 | 0.991 | 0.976 |
| `--rows 6000000 --memory 256m --nodes 3` | 10.1 | 12.7 | 8.9 | 0.982 | 0.975 |
| `--rows 4000000 -P error-rate=0` | 3.7 | 5.6 | 8.4 | | |
| `--rows 4000000 -P error-rate=0.01` | 5.8 | 9.9 | 14.9 | 0.994 | 0.977 |
| `--rows 4000000 -P error-rate=0.05` | 7.5 | 13.3 | 35.3 | 0.989 | 0.976 |
| `--rows 4000000 -P error-rate=0.2` | 17.8 | 31.0 | 110.0 | 0.989 | 0.977 |
| `--rows 1000000 --workload random --seed 833020186` | 2.3 | 3.8 | 11.5 | 0.959 | 0.855 |
| `--rows 1000000 --workload random --seed 544253258` | 1.4 | 2.6 | 7.0 | 0.921 | 0.791 |
| `--rows 1000000 --workload random --seed 728675769` | 2.6 | 5.9 | 25.0 | 0.675 | 0.288 |

- With a 256 MiB heap, each node stores about 1 GB, and p99 latency during the pass rises to 184 ms.
- Repair quality varies widely between random schemas.
- Nearly unique keys: `repair --full` on the first 4 million of 4 billion insurer rows, loaded from CSV and
  without requests, takes 6.5 s (first pass 8.6 s), 4.4 s of it in the screen, and ships 33.3 bytes per
  row. `verify` finds no violation.
- Disk: after a CSV load of 10 million rows, `du` of the cluster directory shows 163 bytes per row and
  replica. With nearly unique keys it shows 182.

### 400 node processes

    ./fdrepair bench --nodes 400 --rows 400000 --write-rate 50 --read-rate 50 --idle-time 1s

One run at `e5762b3` on all 32 CPUs, which tests function and not speed. Loading took 14.8 s, `verify`
15.0 s, and the pass 29.8 s, with one attempt and 1,447 bytes per row. During the pass, p99 was 252 ms
for reads and 219 ms for writes, and the slowest request took 0.86 s.
