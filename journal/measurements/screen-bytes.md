# Bytes shipped by the screen

## Problem

The insurer rules have eight determinants whose keys are nearly unique on a node. A key fingerprint
and a value fingerprint for each cost 128 bytes per row, and the whole pass may ship 35.

## Options

`./fdrepair bench engine screen --rows 10000000 --workers 32 --also-all-rows --fingerprint-bits
8,12,15,20,32`, in bytes per row, including the exact count of the suspects. All settings use
Rice-coded key prefixes; uncoded keys were not built.

| Short fingerprint | All rows | Representatives |
|--:|--:|--:|
| 32 bits | 45.4 | 23.3 |
| 20 bits | 34.6 | 18.2 |
| 15 bits | 30.1 | 16.1 |
| 12 bits | 27.6 | 15.4 |
| 8 bits | 25.9 | 19.3 |

A bit costs 0.43 bytes per row with representatives and 0.9 without, so whole 64-bit fingerprints
would cost about 37 and 74 (extrapolated).

**Short fingerprints** alone are not safe: 40 million dirty rows and 32 bits miss a violation in about
one pass of a hundred. The checksum restores 64 bits for under one bit per entry and three or four
more rounds. At 8 bits so many buckets fail that their whole fingerprints cost more than was saved.
Twelve bits are best at 1% dirty rows; 15 leave room for eight times as many.

**Representatives** by themselves save 46% of the bytes. They also halve the time, because the
determinants with few values scan a quarter of the rows too: 1.14-1.28 s against 2.24-2.42 s for 4
million rows on 8 workers.

The first plan kept a representative only for a `policy_no` group that is uniform in every dependent
column, which makes one typo expand its whole group. Deduplicating whole tuples is simpler: it needs
no notion of a violation, and reuses the screen's rounds unchanged.

**One exact tuple per variant.** The screen already knows which entries are equal and how many rows
they have, so one holder of each sends its values. A violating customer group has about 12 holders and
two variants. The exact count of all suspects costs 1.0 bytes per row on 8 workers.

## Not built

- *No exchange for a determinant that contains the partition key.* Local aggregation already leaves one
  entry per group there, and lookups of keys that another node holds need the owner's index anyway.
- *Nested representatives* (policy, then account, then customer). By arithmetic the second election
  costs about what it saves, plus six rounds.
- *One hash per key cell.* It would save 8% of the screen's time. But two of a billion keys share a
  64-bit hash in 3% of all passes, and would be one group if their dependents were equal too. So the
  fingerprint hashes key cells again, under a second seed.
