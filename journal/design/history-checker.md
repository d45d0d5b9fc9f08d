# Checking histories

## Problem

A history at 20,000 writes/s has millions of requests, and a pass changes thousands of rows at one
instant. Linearizability is NP-complete in general, and a commit ties all rows together, so the usual
split by key does not cover it.

## Options

| Option | Result |
|---|---|
| One writer per row and increasing values | Not built. It is linear, but cannot see a retry that applies twice around another client's write, or a write of the old value. |
| One search over the whole table | Not built. Thousands of requests are concurrent during a failover. |
| A search per row, and a separate check of versions | Chosen. |

Each row's search has the pass's marker and commit as steps of their own, so "the write came after the
marker" is something that the search must find, not something that the server reports. Rows that no
client writes have a known state in every version, which reduces P2 to one greedy sweep.

The price is that the two checks may choose different instants for one commit. A fault that shifts the
commit only for rows that clients write, and not for the other rows of the same shard, would pass.

The workload allows four incomplete requests per row and sends further ones to other rows. That bounds
the search. Recording 906,109 writes in 45 s, creating the table and checking the history took 60 s
together.

## Faults without privileges

Network namespaces and small file systems need root. The process suite instead gives each node a cluster
directory whose peers are loopback proxies, and fills a disk by setting the process's file size limit to
zero. Writes then fail with `EFBIG` instead of `ENOSPC`, and the reported free space does not change.
The simulator covers a disk with a real capacity.

## Earlier runs of the process suite

All five checks held in each. Five nodes on one machine, with `fault.FaultSuiteMain`:

| Run | Acknowledged writes | Committed operations | Failover time for one node |
|---|---|---|---|
| `--faults 30`, seeds 117, 118 and 120, on separate test machines | 869,000 | 606 | Median 2.2 s; 4 of 84 above 3 s; at most 5.8 s |
| `--faults 120 --writes-per-second 500`, on a shared 32-core machine with a load average of 50 to 90 | 625,000 | 520 | Medians of 2.1 to 2.6 s by kind; at most 8.3 s |
| `--faults 60 --seed 202 --writes-per-second 500`, on that machine with a load average near 100 | 471,000 | 208 | Medians of 2.1 to 3.5 s by kind; at most 4.9 s |

In the first row, each of the three failovers above 4 s came from a fault that began less than 0.3 s
after another node's partition had healed. In the second, the overloaded machine also caused
stalls between faults, of up to 16 s.

Seed 119 ended without a verdict, because a killed node's port was in use when it restarted. An outgoing
connection had probably taken it, so the nodes now listen on 127.0.0.2.
