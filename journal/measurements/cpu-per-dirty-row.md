# The CPU time of a dirty row

## Goal and result

The goal was 4 CPU-seconds per 10 million rows in the nightly pass, from 14.6. **It was missed.** The statistics, searches and stage
take about a quarter less time than at `e273ac4d`, with an identical log. That is a tenth of a warm pass.
[Compilation](compilation-in-a-pass.md) is the other part of this work.

## Method

Two workers in one process repair 2 million `insurer` rows in real stores, like those of the warm-up: six first passes, a commit,
the index build, two feeds of the nightly workload, and 14 nightly passes. The JVM has a node's options for two cores. The figures are
milliseconds of async-profiler's CPU samples per pass, over the last three and six passes. Both builds of a comparison ran at the same time,
once, on a machine with more runnable threads than cores, so a difference under 10% means nothing. The count, which no step changed, shows the noise.

Every step kept a hash of all rewrites with their explanations. After step 2, 39 tables of `bench quality` had the oracle's `log_digest`, and three
timelines its scores.

## Each step

| Step | Part | Nightly pass | First pass |
|---|---|---|---|
| 1. Flat arrays for the sampled values and traits; markers and edit distances without strings or copies | Models, once per worker | 419 to 222 | 430 to 255 |
| | Searches | 534 to 460 | 1,330 to 1,242 |
| | Count, unchanged | 897, 928 | 3,347, 3,036 |
| 2. Candidates share a conflict's repairs and their evidence; bit filters; batched reads of dependents | Searches | 468 to 423 | 1,275 to 1,100 |
| 2. The patch reads no history of a row without a client's write | Collecting the rewrites | 53 to 3 | 38 to 32 |
| | Count, unchanged | 928, 926 | 3,440, 3,578 |
| 3. Default keys on all cores; violated columns from their flags | Four steps on the pass's own task | Not measured | 47 to 25 |

## What is left

A nightly pass after step 3, with about 18,500 minority rows, of which 600 need lookups, and 3,600 voters of majorities:

| Part | ms | Per unit | Roofline |
|---|--:|---|---|
| Difference, count and lookups | 815 | | |
| Searches | 352 | 70 µs per search | 100 µs was assumed; a search builds about ten candidates |
| Collector | 335 | Half is the fixed cost of about 40 collections | |
| Clear repairs: read 133, violations 56, costs 91, outcome 81 | 361 | 20 µs per row | 11 µs for all of a row's work: 400 overlapped misses and 5 µs |
| Models | 202 | Constant per worker | |
| Other inference | 171 | | |
| Retraction check | 87 | | |
| Patch; recheck | 73; 64 | 2.5 and 2.2 µs per rewrite | |
| Error statistics | 69 | Sampled beyond 500,000 groups | |
| Compiler and other threads | 269 | | |

The profile is flat: no method outside the collector has 2% of the samples.

## Wrong guesses

- **"The searches' objects are the cost."** A pass allocates 70 KB per dirty row, but no site has 3% of that. Candidates and their lists
  are under 3% together.
- **"A resumed search repeats its work."** Of the candidates of the nightly vote, 15% were built twice, and 34% again because a group had become
  known. Retaining all would save at most a sixth, and make each survive a collection.
- **A second, flat implementation of the clear repairs** was not built. It could save at most 230 of 2,800 ms, and would repeat the cost function.

## The serial steps of a real pass

A profile of real nodes, with 2.5 million rows and two cores each, showed work that the two workers of one process never did. The figures are milliseconds per
node and nightly pass, of about 3,000 on the pass's threads, from one profile each. The machine was too busy to resolve each change's gain in elapsed time.

| Step | Before | After | Change |
|---|---|---|---|
| Finding exception marks | 67, on one thread | Not in the profile | A delta's reference names the features that none of its histories has |
| Estimating the changed rows, up to three times | 100, on one thread | Under 20 | 64 sampled histories per delta; the estimates are summed before any exact count |
| Verifying the blocks of the indexed snapshot | 55, on one thread | Not in the profile | It reads through the mappings of the pass's snapshot, which has nearly the same blocks |
| Verifying the index file | 36, on one thread | The same, on all cores | A checksum per 4 MiB |
| Encoding the patch | One task per shard | Up to four | |
| The sample of heavy changed keys | Every changed row of a small cluster | Not isolated | The stride follows the least size of a heavy key |
| The guard's coverage, in a cold first pass of 1.25 million rows | 950 | Not in the profile | Only for a rule with five suspect groups |

A parallel loop also no longer waits for helpers that have not started, and the largest grouping of a round starts first. Neither gain was measured.

**Sending a moved row once was not built.** Decoding, sending and applying the changes took about 500 ms, of which moved and inserted rows cause an estimated 60%. A resolver
must still know each group's exact count, so the owner would need a fingerprint per variant, and every reader of the index a table of differences. The cells must still be decoded to be
hashed. That leaves an estimated gain of 3% of the pass.

A warm nightly pass now takes about 9 CPU-seconds per 10 million rows, and the first one after the warm-up 12, both without requests or a network. That is six and eight times the roofline.
The searches and their models have about half, the count a quarter, and the difference, recheck, patch and verification the rest. Each changed cell is still decoded four times.

Two nodes on four cores with 5 million rows and 500 reads and writes per second, alternately, at a load average of 50 to 110 on 32 cores. The results were not checked. The later
version has all changes up to `7170df3d`, including those to the inference, so the gain is not only that of this table.

| Seconds | First pass | Index build, during the warm-up | Nightly pass |
|---|---|---|---|
| `703d3f02` | 16.8, 16.1, 15.9 | 11.1, 8.4, 7.7 | 4.6, 4.3, 5.2 |
| Later | 13.3, 12.1, 12.5 | 12.1, 12.5, 9.8 | 2.8, 2.4, 2.3 |

The goal of a third was missed. Eight nodes on 32 cores showed no clear gain at `67825709`: 2.8, 2.1 and 2.8 s against 2.9, 3.2 and 2.7 s.

## Next

[Removing work from the nightly inference](inference-work.md) continues this.
