# Finding the superseded rewrites

## Problem

A pass reports how many of its rewrites a later write had replaced. Each shard found them by looking up
the row of every rewrite, and the pass waited for that. At 10 million rows per node the commit phase
took 5 s, on 16 machines and on 64.

## Options

| Option | Result |
|---|---|
| Report the count later | Not built. The pass's result would be incomplete when it is returned. |
| Read the keys from the memtables after the marker | Wrong. A compaction during the pass merges those memtables, and a deleted row then leaves no key. |
| Compare the marker's layer stack with the commit's | Chosen. |

A changed row is in an overlay that only one of the two stacks has, or its base row has been masked
since the marker. Only those keys are looked up in the patch, so the cost follows the writes during the
pass. The old search remains for a patch whose snapshot has been released. `RandomHistoryTest` compares
the flags with a model across random compactions.

On 16 machines with 160 million rows the commit phase now takes 0.35 s. Before, it reached the 5 s after
which the coordinator stops waiting for it (single runs).
