# What a nightly pass does per changed cell

[The profile is flat](pass-cpu-on-real-nodes.md#where-the-time-goes), so this counts operations, to find work that can be dropped or done once. **It found none worth more than 7%.
The warm pass still takes about 11 CPU-seconds per 10 million rows, for a goal of 4 and a roofline of 1.5.** On 64 machines at `401d5168`, the rounds' medians add up to about 10 s.

## Counts

One of two local nodes, with 4 million `insurer` rows and 4.4 CPU-seconds per warm pass:

| | |
|---|--:|
| Dirty rows | 40,000 |
| Rewritten cells | 65,000 |
| Groupings: 34 determinants and 15 size indexes | 49 |
| Changed tuples that are sent | 600,000 |
| ... of inserted and moved rows, at least 7,000 per grouping | 60% |
| CPU time to send a tuple | 0.7 µs |
| Allocated | 2.2 GB |

| Step | Percent of the process's CPU time |
|---|--:|
| Clear repairs | 20 |
| The resolvers' messages and searches | 12.6 |
| Sending the changes | 8 |
| Collector | 8 |
| Compiler | 7 |
| Retraction check, in 12 rounds | 7 |
| Other searches | 4.6 |
| The difference and its check | 4 |
| Patch; verifying the reads; rewrites; recheck | 2.5 to 2.7 each |

## Candidates

The savings are estimates from these shares. None was built.

| Work to drop | Saving | |
|---|--:|---|
| The retraction check, if the index kept the counts of copies | 7% | The index would need the differences of the histories too |
| The size indexes' tuples | 1.3% | They take only 55 ms |
| The summary in a witness | 1.2% | |
| Hashing a cell once for all its groupings | 1% | |
| Hashing again in the difference's check | 0.8% | |

Together they would leave about 10 CPU-seconds. The recheck, which was suspected of repeating the count, has only 2.5%.

## A failure

`ChangedCells.findCell` interpolated twice and skipped a second search of the history. It took 141 ms per pass instead of 138, because its cost is the first cache miss. Reverted.
