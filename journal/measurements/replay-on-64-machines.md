# The night on 64 machines, with replay and one sweep

## Question

On one machine, eight nodes with 1.25 million rows each show no gain for the nightly pass, and a small one for the merge. But there a pass is a second of serial steps and
cold code, and no node is slower than another. Direct lookups, stealing, replay and the single sweep were built for waits that only many separate machines have.

1. How long do the merge and the nightly pass take on 64 machines with 10 million rows each, beside `703d3f02` on the same ones?
2. Is the rest CPU time, or waiting for the slowest machine?
3. What does a machine cost that is lost in mid-pass?

The earlier run that showed the waits had 64 machines, and at 16 the slowest machine was only 17% slower than the mean. So 64 is the smallest size that answers this.

## Result

The method is that of docs/scaling.md, with seed 52310. One run of each version on the same machines, the new one first. Its checks passed; those of `703d3f02` were skipped.
The hosts were busy: the 16 sampled machines lost 1 to 21% of their CPU time to other guests, and the idle p99 was about 50 ms.

| Seconds | `703d3f02` | `e39ed568` |
|---|--:|--:|
| Load | 204 | 238 |
| First pass | 99.7 | 84.6 |
| Index build; its copy to a second node | 42 | 34; 97 |
| Merge | 119.9 | 56.3 |
| **Nightly pass** | **40.1** | **42.2** |
| ... inference; its mean and greatest busy time | 24.2; 7.1, 15.9 | 28.0; 10.5, 16.2 |
| ... rounds | 209 | 129 |
| Compaction | 8.4 | 3.7 |
| **Night** | **168** | **102** |
| Write p99 during the merge, ms | 91 | 139 |

**The nightly pass has gained nothing.** A node's cores were idle for about half of it. The pass's threads used about 11 CPU-seconds per node, and the compiler 2.7.
The unambiguous repairs took 14 s, for which the median worker was busy for 4.6 s.

Dry runs of the same pass without requests, in this order:

| Tuning | Seconds | Rounds of the inference |
|---|--:|--:|
| Default | 26.6, 31.9, 30.6 | 108 to 111 |
| `max-direct-call-count=1024` | 28.1, 26.7 | 78 |
| `victim-count=0`, which ends stealing | 40.1 | 108 |
| Both | 43.8 | 78 |
| Default, with a machine cut off after about 18 s | 84.9 | |

- Wrong guess: that stealing gains a quarter here. Both runs without it also replaced a node that seemed slow, so the comparison shows nothing.
- Wrong guess: that the inference's busy time had risen by half. The new figure includes waits for requests; computed as before, it is 7.8 s against 7.1.
- Half of the nodes spent 2 to 6 s in the kernel, because one major page fault turned on prefetching for every cell. `7170df3d` fixes that.
- Wrong guess: that 64 machines would use direct lookups. Each node now runs two workers, so the limit of 64 peers sent them back to rounds.
- **The lost machine was not replayed,** because a worker's messages did not fit into its log. The second attempt kept the index, but then replaced a slow node, and its screen took 27 s.
- The merge is three steps that each wait for the slowest machine: 22 s until the first commit, 17 s for 30 commits in series on idle nodes, and a sweep of 6 s on the median node and 18 s on the slowest.

The machines were held for 35 minutes, which is 77 core-hours.
