# The retraction check starts at the resolvers

## Problem

After a large load, the [retraction check](../../docs/developers/inference.md#phases) tests nearly every small majority for a row that is no copy, a *witness*. In the nightly pass on 64 machines it took 2.9 of the
inference's 16 s, in 12 rounds. Each holder of a minority row named its groups to their resolvers, which found the majority's holders, which answered. Nearly every answer said that there is a witness.

## Decision

A resolver already knows its violating groups, their majorities and the addresses of those. It sends one address per tested value to the holder, who reads that row's history and **answers nothing**. Only the groups
without a witness take the earlier path. `WitnessProbe` has the messages. Until `finalize`, all groups take the earlier path.

## Measured

| Four workers in one process, 6 million `insurer` rows, indexed pass | Before | After |
|---|--:|--:|
| Rounds of the check | 12 | 7 |
| Its share of the inference's CPU time | 10.5% | 6.4% |
| ... when resolvers also skip a group by its row counts, before they decode it | | 5.4% |
| Bytes of the pass | 26.4 MB | 25.1 MB |

The digests of the rewrite logs were equal. On 64 machines, the check took 1.8 s at `7aff034e`. That is a single run on other machines, with other changes too. The searches that run during the check's waits have
less time there, so part of the gain moves to the next round.

## What failed

Reading the minority cells in batches raised their share of the CPU time from 3.0% to 3.9%, and was reverted.
