# A row with typos along a chain of rules was erased

The tester of the repair engine found that a pass turned 80 wrong cells into 120 under a chain of 11 rules. It set the
correct keys of those rows to NULL too.

## Cause

Each typo hides the next, so a repair advances by one rule per batch of lookups. The pass had three votes with 3, 2 and 1
batches, and the fallback then detached the row up its whole chain. Besides, the costs took each mistyped cell under a
corrected key for another entity's identifier.

## Fix

The votes go on while they rewrite further cells, and the batches of lookups grow with the longest chain. `EntityTerm` and
`ValueTerm` recognize a typo under a key that no other row has.

The tables have 30,000 rows and chains of 8 to 20 rules, half of them with cycles and shared dependents. A dirty row has up
to 20 typos, NULLs or copied values. Each line gives the precision and the remaining wrong cells, and includes the previous
line's change.

| Build | 12 tables for tuning | 24 new tables |
|---|--:|--:|
| `bac4071` | 0.837; 27,400 | 0.810; 69,584 |
| `06095eaa` | 0.608; 47,410 | 0.576; 119,359 |
| Votes until they stop progressing | 0.799; 30,403 | |
| More batches of lookups | 0.826; 28,269 | |
| A typo is no lost identifier | 0.849; 26,200 | |
| A typo is evidence for the corrected key | 0.888; 23,247 | 0.871; 57,048 |

Further votes alone did harm elsewhere, in two ways:

- A wrong value advanced through a class of two independent determinants, by one group per vote. Seed 4030 of `random` fell from
  a precision of 0.77 to 0.49. After the third vote, an unchanged row passes no value on and leaves the group instead, which gives 0.76.
- A row with a detached NULL recovered its upstream key from the few dependents that it had left, and took 30 cells of another
  customer. The dense `insurer` table had 554 wrong rewrites instead of 411. Without such a recovery it has 443.

## Test

`TerminationTest.consecutiveTyposInAChainAreCorrected`. `RepairQualityTest.lateVotesKeepThePrecision` covers the two side
effects.
