# Placement, priorities and hedging on 64 machines

## Question

[The last runs](hedging-on-machines.md) spent most of the nightly pass waiting for machines whose threads did not run. Since then, workers start on nodes with free cores, the rounds run at normal
priority, stealing works on large tables, and replays no longer depend on a node's heap. All of that was measured on models and on local nodes of equal speed.

1. What does each of these changes gain on machines of unequal speed, under requests?
2. Does hedging now gain with a slowed or lost machine, and cost nothing without one? If not, it goes.
3. How do the merge and the pass compare with `703d3f02` on the same machines?

The tail needs many machines: on 24, a pass had a third of it. 64 is the size of the earlier figures.

## The night

One run of `401d5168` under 3,200 writes/s and 800 reads/s, whose checks passed. The earlier figures are from other machines, so the difference includes that of the hosts, which took 8% of the CPU time here and 10% there.

| Seconds | `02d6793b` | `401d5168` |
|---|--:|--:|
| Load | 183 | 158 |
| First pass | 121 | 72 |
| Merge | 43 | 38 |
| **Nightly pass** | **43** | **33.7** |
| Night | 91 | 75 |

The nightly pass's limit is 2.1 s, counted as [on 400 machines](time-on-400-machines.md): 0.9 s of CPU, 0.9 s for 87 MB, and 0.3 s for 77 barriers. The columns are as there. A takeover by a standby ends every node's
time in its round, which inflates "half" and "90%" in the difference and the inference.

| Phase | Rounds | Half, s | 90%, s | Last, s | With the transfer, s | Computing | Compiler and collector | Sending | Requests | Disk | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.2 | 1.2 | 1.2 | 16% | 13% | 11% | 3% | 1% | 7% | 49% |
| Difference | 2 | 2.0 | 2.0 | 2.9 | 2.9 | 27% | 5% | 11% | 3% | 1% | 6% | 47% |
| Count | 6 | 1.7 | 2.7 | 5.2 | 5.8 | 39% | 9% | 16% | 3% | 0% | 6% | 26% |
| Inference | 61 | 8.0 | 13.6 | 18.9 | 20.2 | 17% | 7% | 16% | 5% | 1% | 9% | 44% |
| Stage | 5 | 0.3 | 0.5 | 1.1 | 1.0 | 35% | 11% | 13% | 3% | 1% | 9% | 29% |
| Recheck | 1 | 1.1 | 1.4 | 2.0 | 2.0 | 32% | 9% | 19% | 10% | 0% | 10% | 20% |
| **All rounds** | **77** | **13.1** | **20.4** | **31.3** | **33.1** | **22%** | **8%** | **16%** | **5%** | **1%** | **8%** | **40%** |

| Why the last machines were last | Seconds | At `02d6793b` |
|---|--:|--:|
| Their threads did not run | 11.2 | 15.9 |
| They needed more CPU time | 4.4 | 5.7 |
| They received the previous round late | 1.5 | 4.7 |
| They waited for lookups or thieves | 1.6 | |

No machine caused more than 2.5 s of the tail, against 7.7 s before. Reads had a median of 6.4 ms and a p99 of 43 ms during the pass, and writes 7.8 and 57 ms; without a job the p99s were 30 and 37 ms.

| What the rounds are | Rounds | Seconds |
|---|--:|--:|
| Opening and the difference | 4 | 4.1 |
| First count | 6 | 5.8 |
| Statistics | 4 | 1.5 |
| Retraction check, with most of the first searches | 12 | 3.0 |
| The other searches without a vote, and their lookups | 1 | 7.0 |
| The first vote: count and support; searches | 7; 7 | 2.4; 4.5 |
| Four later iterations | 30 | 1.9 |
| Stage and recheck | 6 | 3.0 |

- **A moved worker costs more than the model assumed.** Two moved at the start. Their adopters read 0.8 and 2.2 GB, and one of them delayed the first four rounds by about 2.5 s. The other then took 1.8 times as long as its peers in the count.
  A move now counts as 1.5 times the work, not 1.2.
- **The longest round was that of the stolen tasks.** A standby took a worker back to the slow node that had given it away, and ran all of its searches again while seven thieves waited for 5.2 s.

## The switches

Dry runs of the same pass under requests, in this order. The hosts' load changed more than any setting did: **the same setting took 19.6 and 30.2 s,** so only the steps that a setting affects can be compared.

| Setting | Seconds | Searches without a vote | First vote's searches | Later iterations | Write p99, ms |
|---|--:|--:|--:|--:|--:|
| Default | 19.6 | 4.8 | 2.6 | 1.3 | 43 |
| Whole workers at normal priority | 27.8 | 5.2 | 4.7 | 1.3 | 80 |
| No hedging | 27.2 | 6.1 | 3.6 | 1.5 | 76 |
| No placement by free cores | 29.7 | 7.4 | 4.0 | 2.3 | 191 |
| Lookups in rounds, which adds 47 | 22.9 | 4.3 | 3.5 | 1.3 | 55 |
| Default | 30.2 | 7.7 | 3.8 | 2.5 | 77 |
| No stealing, and the later iterations at low priority | 25.3 | 4.4 | 4.6 | 3.0 | 75 |
| No hedging | 21.7 | 3.6 | 3.1 | 1.9 | 59 |
| Whole workers at normal priority | 27.9 | 3.8 | 4.0 | 1.9 | 70 |

| Mechanism | Evidence | Decision |
|---|---|---|
| Stealing | Without it, the slowest node ran 101,000 rows in 2.7 s. With it, such nodes ran 42,000 to 72,000 in 1.9 to 3.9 s, and shipped the rest. Its thieves waited for up to 3.7 s before their own lookups | **Deleted.** `12963771` still has it |
| Whole workers at normal priority | No gain in two runs | Deleted |
| The later iterations at normal priority | 1.3 to 2.5 s with it, and 3.0 s in the one run without | Kept, without a switch |
| Placement by free cores | One run cannot show it. The nightly pass moved 2 workers, and the first pass 12 | Kept, on [the model and the local runs](../design/placement-by-availability.md) |
| Direct lookups | Rounds were no slower here, and slower by 3 to 4 s [at `e39ed568`](../design/tasks.md#on-64-machines) | Kept |

### What stands in the way of 13 s

- A node's background threads use 11.4 CPU-seconds, and its requests, packets, compiler and collector take a further half core. So even the median node computes for about 8 s.
- A quarter of the machines get under 0.6 of their cores, and the slowest of them differs from second to second. Moving a whole worker is too coarse and too costly for that, and shipping a row costs as much as searching it.
- The lookups are chains of about 16 dependent hops, each of which waits for nearly every node: 1.3 to 2 s after the slowest node's searches, and 3.2 s in the first vote.
- Fusing further rounds would gain an estimated 0.1 to 0.3 s each. The 30 rounds of the later iterations are 6% of the pass.

## Hedging and faults

Single dry runs of `401d5168` on the same machines. Each took one attempt and the indexed plan, and no replay differed.

| Fault | Hedging | Seconds | Standbys; moves |
|---|---|--:|--:|
| None, under requests | On | 19.6, 30.2 | 7; 1 and 8; 5 |
| None, under requests | Off | 27.2, 21.7 | |
| None | On | 29.0 | 8; 6 |
| One machine throttled after 8 s | On | 28.9 | 8; 6 |
| Another machine throttled after 8 s | Off | 26.6 | |
| One node killed after 16 s | On | 42.8 | 4; 2 |

- **Hedging gained nothing.** It spent its standbys on the hosts' stalls: of the eight beside the throttled machine, one was for that machine. The rule has [changed since](../design/hedging.md#a-rule-that-needs-three-late-rounds).
- **The throttled machine vanished in the noise,** also without hedging. It did have workers, and took 3.3 times as long as most.
- **The kill added about 14 s, and misses the goal of 25%.** The loss was noticed at once, in round 31. Both replays then took 13.2 s, in which their hosts' background threads used 5.1 and 6.9 CPU-seconds. The two wait
  for each other in every round, and one host was itself slow. How much of the rest is the disk was not measured.

## The release beside 703d3f02

Three runs on the same machines with one seed, in this order, within an hour. All checks passed. The machines cost about 155 core-hours, dry runs included.

| Seconds | `401d5168` | `703d3f02` | `05595f80` |
|---|--:|--:|--:|
| Load | 158 | 187 | 144 |
| First pass | 72 | 77 | 87 |
| Index build | 44 | 26 | 54 |
| Merge | 38 | 87 | 42 |
| **Nightly pass** | **33.7** | **28.8** | **26.9** |
| ... rounds | 80 | 216 | 75 |
| Night | 75 | 121 | 72 |
| Slowest write between the first pass and the merge | 6.7 | 0.5 | 0.3 |

- **The pass is no faster than `703d3f02`'s.** Its times differ by less than the same setting's did. A third of the rounds did not help, because the time is in a few long rounds, whose end one slow machine sets.
  Every earlier comparison at this size was across machines, and the fall from 43 to 34 s above is probably theirs.
- **The night is 1.7 times as fast,** all of it from the merge.
- **The index build takes twice as long.** It now saves the index so that it survives a restart, and pauses while it does; their shares were not measured. The stall of 6.7 s did not recur in this one run.

The release's nightly pass, against a limit of about 2.1 s. Standbys' rounds overlap the others, so "last" exceeds the time until the release of the rounds.

| Phase | Rounds | Half, s | 90%, s | Last, s | Until the release, s | Computing | Compiler and collector | Sending | Requests | Disk | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.3 | 0.5 | 0.5 | 10% | 10% | 12% | 4% | 1% | 10% | 55% |
| Difference | 2 | 0.7 | 1.2 | 1.9 | 1.8 | 49% | 10% | 10% | 3% | 0% | 7% | 21% |
| Count | 6 | 1.9 | 3.0 | 4.2 | 4.9 | 37% | 9% | 15% | 3% | 0% | 8% | 27% |
| Inference | 60 | 5.9 | 14.0 | 20.6 | 16.7 | 21% | 9% | 16% | 5% | 1% | 8% | 42% |
| Stage | 5 | 0.2 | 0.8 | 1.2 | 0.8 | 27% | 11% | 11% | 4% | 1% | 5% | 41% |
| Recheck | 1 | 1.0 | 1.3 | 1.8 | 1.8 | 33% | 9% | 19% | 11% | 0% | 7% | 20% |
| **All rounds** | **76** | **9.9** | **20.6** | **30.1** | **26.6** | **26%** | **9%** | **15%** | **5%** | **0%** | **8%** | **37%** |

The last machines started late for 9.7 s, did not run for 8.6 s, and needed 2.9 s more CPU time. Two machines caused 6.6 s of the tail.

We did not run 400 machines again: nothing at this size suggests that the answer has changed.
