# The cost of `verify`

## Problem

`verify` must be exact, so unlike the pass it ships the bytes of every key and dependent: 370 bytes
per insurer row on 16 workers. Its first version took 24 s for 1 million rows per node on 16
two-core machines, and the target is ten times those rows in about two minutes.

## Changes

Two million clean insurer rows, 16 workers in one process, uncompressed segments, G1, on a 32-core
AMD EPYC virtual machine that was overloaded by other work. The versions ran alternately. Each figure
is the median CPU time of three warm scans in one JVM.

| Version | CPU seconds in three JVMs |
|---|---|
| One object per cell, and a `HashMap` at the owner (563e58d) | 18.9, 23.8, 21.0 |
| Dictionaries decoded in blocks; an array instead of a hash table for local groups (4813a97) | 12.4, 15.0, 14.9 |
| Records sorted into exactly sized messages and compared in place (0df9f25) | 8.8, 10.7, 10.0 |

The first scan of a JVM took 17 to 49 CPU seconds in all versions. One
worker with 10 million rows and a 3.5 GB heap took 77 and 81 CPU seconds, without a network.

## A wrong guess

On 64 machines with 10 million rows each, that version took 192 s. The suspected cause was that
every key range regrouped and rehashed its batch. Grouping once per determinant, at 12 retained
bytes per group, gained little: 80.6, 74.8 and 71.0 CPU seconds against 83.2, 77.6 and 78.8, for one
worker with 10 million rows, both versions running at the same time. What remains looks like cache
misses: 37% in decoding and sorting the records, and 35% in the owner's comparison.

## Not built

- Shipping a 128-bit hash of the dependents would save most bytes, but `verify` would then be
  probabilistic like the screen that it checks.
