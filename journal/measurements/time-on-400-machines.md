# Where the time goes on 400 machines

## Question

The present engine has run on 64 machines at most, and its latest changes only on one. At the full size of 4 billion rows on 400 machines:

1. How long do the merge and the nightly pass take, and how far is that from the hardware's limit?
2. In each phase, is the time spent on computation, on the last machines, or on coordination?
3. What does a machine cost that is destroyed late in the pass?

No smaller cluster answers this. Above 256 workers the lookups take rounds, the exchange has another topology, and the slowest of 400 machines is slower than the slowest of 64.

## Method

One run of `c36c8b99`, by the method of the benchmark page with seed 63011 and a warm-up time of 40 s: 400 machines of 2 cores and 8 GiB, 20,000 writes/s and 5,000 reads/s.
Both passes were verified, with no violation, lost write or log mismatch, and no request failed. Each node logged a trace line per round, and `bench/sample_machine.py` read its
CPU, disk and network counters four times a second. `bench/timeline.py` made the tables. The last run on 400 other machines, at `de1da78`, took 69.5 s for the nightly pass.

Every round ends in a barrier, so all machines leave a phase together. A phase's "half", "90%" and "last" are therefore sums over its rounds, of the time until that share of
the machines had done their own work. The samples are longer than many rounds, which smears the shares of short phases.

## The nightly pass: 88 s, against a limit of 2.9 s

The limit is the sum of three parts, without overlap:

- 0.9 s for the [roofline's](cpu-per-dirty-row.md) 1.5 CPU-seconds, on the 1.6 cores that the requests leave.
- 1.3 s for a node's 124 MB at 95 MB/s, which is the median node's best second of the whole run.
- 0.7 s for 179 barriers of two round trips. Another design could send less, in fewer rounds.

| Phase | Rounds | Half, s | 90%, s | Last, s | With the transfer, s | Computing | Compiler and collector | Sending | Requests | Disk | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 3 | 0.2 | 0.4 | 2.0 | 2.1 | 11% | 11% | 17% | 4% | 1% | 4% | 52% |
| Difference | 4 | 0.7 | 1.0 | 4.6 | 4.7 | 36% | 6% | 15% | 3% | 0% | 4% | 35% |
| Count | 6 | 2.7 | 3.9 | 16.3 | 18.3 | 39% | 13% | 20% | 3% | 0% | 5% | 20% |
| Inference | 159 | 8.4 | 15.2 | 46.9 | 51.8 | 21% | 8% | 17% | 3% | 1% | 5% | 46% |
| Stage | 6 | 0.6 | 0.9 | 4.9 | 5.1 | 37% | 7% | 14% | 3% | 0% | 4% | 34% |
| Recheck | 1 | 0.6 | 0.9 | 3.1 | 3.1 | 29% | 14% | 29% | 5% | 1% | 5% | 17% |
| **All rounds** | **179** | **13.2** | **22.4** | **77.8** | **85.1** | **26%** | **9%** | **18%** | **3%** | **1%** | **5%** | **39%** |
| Snapshot and commit | | | | | 2.9 | | | | | | | |

The shares are of all cores, up to each round's 90%. "Sending" is the node's network threads and all other processes, which are the network's tunnel and the sampler. It is 15% even
between jobs, so most of it carries the requests: a node sends 550 packets per second for its 50 writes. "Stolen" went to other guests of the host. "Waiting" is at the barrier, or
a second core without work; lookups waited for only 0.2 s. The pass's threads used 14.6 CPU-seconds per node.

**The long tail is 55 s.** The last machine of each round trailed the median one by 65 s in all:

| Why it was last | Seconds |
|---|--:|
| Its threads did not run: the cores served requests, the compiler or other guests, or only one thread had work | 44.5 |
| It needed more CPU time, on a slower core or for more work | 10.8 |
| It received the previous round late | 8.2 |
| It waited for lookups | 1.3 |
| A fault | 0 |

- **Two machines caused 42 s of the tail.** They needed only 1.6 and 2.5 times the median's CPU time for the pass. But the requests and their packets cost them more too, up to half
  of both cores, and the pass runs at low priority on the rest. No probe found them slow, because a probe measures a core's speed and not its availability.
- **Removing slow machines is not enough.** Without the 2, 4 and 16 slowest, the rounds' maxima of the others add up to 53, 50 and 42 s. Yet the 11th slowest machine worked for only
  22 s in all, and the median one for 14 s. Each barrier turns some machine's short stall into everybody's.
- **The median machine alone misses the goal of 12 s,** with less than one of its two cores computing.

| Requests during the pass | Median, ms | p99, ms | p99 without a job, ms |
|---|--:|--:|--:|
| Read | 6.1 | 41 | 39 |
| Write | 7.4 | 48 | 44 |

## The other steps

| Step | Total, s | Half, s | 90%, s | Last, s | Why the last were last |
|---|--:|--:|--:|--:|---|
| Merge: upload | | 38 | 39 | 66 | A slow machine. Up to the 90%: 13% computing, 36% sending, 10% stolen, 32% waiting |
| Merge: the last of 30 commits | | | | 78 | Commits in series, of about a second each |
| Merge: sweep | 107 | 84 | 86 | 112 | A slow machine, for which the command waited until its timeout of 30 s |
| First pass, summed over 217 rounds | 241 | 39 | 59 | 215 | One slow machine caused 77 s. Another left the pass, and its replay stopped all for 20 s |
| Initial load | 246 | 128 | 146 | 244 | A slow machine. Up to the 90%, the cores were idle for 3% |

The merge's limit is about 8 s: 1.9 s for 3 CPU-seconds, and 6.3 s for the 602 MB that a node sent. `verify` took 215 and 206 s, the index build 134 s, and its copy about 120 s.

## What follows from it

1. The tail: choose the workers' machines by their observed progress, and take the requests off a slow machine too.
2. The waiting: fewer barriers, and work for both cores.
3. The computation: less CPU time per dirty row, and fewer packets per write.

## Wrong guesses and mistakes

- We expected the all-to-all transfers to dominate at this size. They add 7 s.
- We expected 250 core-hours. The run took 440: 69 to start the machines, and 32 minutes in all, because every step waited for the same few machines. That left nothing for question 3.
- The clients' script gave `cluster status` two garbage collectors, which cost half a minute.
