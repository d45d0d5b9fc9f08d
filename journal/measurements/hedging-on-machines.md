# Hedging on separate machines

## Question

Hedging and the replay by two neighbors have run only on local nodes with under a million rows each, whose files were all cached and whose logs never spilled.
With 10 million rows per node, and a network:

1. Does a standby's replay match, and catch up with the pass?
2. What does a node cost that slows to a quarter, or is destroyed late in the pass?

One machine has no memory for several such nodes beside a real network. 24 machines give each node distant peers, and a few of them are slow by themselves.

## Result

One run of `b8587bde` with seed 63012, whose checks passed: the load took 143 s, the first pass 66.5 s, the merge 30.6 s and the nightly pass 25.8 s. The machines cost 17 core-hours.
Dry runs of the nightly pass followed, without requests. Each had the same number of rewrites.

| Dry run | Seconds |
|---|---|
| With hedging | 30.5, 46.5, 21.7, 27.5 |
| Without (`move=false`) | 20.6, 25.6, 24.3 |
| With hedging; one node at a quarter of its speed after 7 s | 33.5 |
| With hedging; one machine cut off after 15 s | 49.0 |

**Hedging lost without a fault.** A pass started 7 to 15 standbys, many in its first seconds. They slowed their own machines, whose workers were then hedged in turn.
Local runs had not shown that, because their nodes have equal speeds.

**Correction:** we first took every dry run for one attempt, because the output did not show attempts. The logs show two or three in four of the nine, after replays that differed.
That inflates the figures with hedging and with the cut.

## Question for 64 machines

With the replay's fixes and a limit on the standbys, is hedging harmless without a fault? And how have the merge and the nightly pass changed since the 56 s and 42 s of the last run at this size?
