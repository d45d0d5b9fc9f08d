# How many chunks a download keeps in flight

## The problem

The copy of the retained index took 120 s on 400 machines, although two profiled nodes had their copies after 23 and 31 s. On 64 machines at `02d6793b`, the median
node took 30 s and used only 3.4 CPU-seconds in it.

`TransferWindow` shrank whenever a chunk took 2 ms longer than the fastest one, so that downloads would not queue in front of client requests. But these machines
lose 15% of their CPU time to the hypervisor, and some lose much more. The window took those stalls for a queue, and stayed at one chunk of 128 KiB per round trip.

## The decision

A queue changes the latency gradually, and a stall makes it jump. The window averages, over about 64 chunks, how far the difference between consecutive latencies exceeds twice the least
latency, counting at most 20 ms each. It tolerates 16 times that mean as delay, because the up to 16 chunks in flight share one stall.

The options were compared in an event simulation of a link and two stalling machines. Each cell has the throughput in MB/s and the link's mean queue in ms.

| Situation | Fixed 2 ms | **Chosen** |
|---|---|---|
| 1 Gbit/s, quiet | 106; 3.2 | 106; 3.2 |
| 500 Mbit/s, quiet | 62; 1.0 | 62; 1.0 |
| ... four downloads | 65; 6.5 | 65; 6.5 |
| ... four downloads, noisy machines | 62; 2.6 | 63; 7.6 |
| 50 Mbit/s | 6; 15.1 | 6; 15.1 |
| 10% of the CPU time stolen | 39; 0.4 | 44; 0.7 |
| 50% stolen | 9; 0.1 | 49; 4.2 |
| ... four downloads | 33; 0.8 | 103; 15 |
| Up to 8 ms of noise per hop | 6; 0 | 56; 4.1 |

**The price** is a longer queue between machines that stall anyway.

| Rejected | MB/s with 50% stolen | Queue of four downloads at 500 Mbit/s, ms | Queue at 50 Mbit/s, ms |
|---|--:|--:|--:|
| At least four chunks | 28 | 28 | 58 |
| Judging the least of the last eight latencies | 15 | 23.5 | 83 |
| Tolerating twice the plain jitter | 20 | 15 | 34 |
| Sampling the jitter only at a window of one | 72 | 70 | 28 |

## On 64 machines

The index's copy with 640 million rows. **The two commits ran on different machines, and the later one also has the [packed arrays](../measurements/packed-index.md),** which
explain a factor of about 1.6. So the window's own gain shows only in the slowest nodes.

| | `02d6793b` | `401d5168` | ... a second copy |
|---|--:|--:|--:|
| Median node, s | 30 | 17.3 | 15.2 |
| 90% of the nodes, s | 87 | 24.3 | 22.8 |
| Last node, s | 152 | 33.7 | 36.8 |
| MB sent per node, with the clients' requests | 936 | 558 | |
| Stolen CPU time | 15% | 16% | |

At `401d5168` the writes' p99 during the build and the copy was 63 ms, 1.7 times the idle one. The slowest write took 6.7 s, while one machine's disk stalled for 7 s in saving its index.
A merge downloads through the same window. Its p99 was 3.3 times the idle one, against 2.9 earlier on 400 machines; no run separates the window's share of that.
