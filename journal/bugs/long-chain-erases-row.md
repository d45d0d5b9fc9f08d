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

## Cost

Of the 24 new tables, all have a better precision than at `bac4071`, and one has more remaining errors: 5,111 against 5,086.

After all fixes of the engine, 24 further tables with 157,620 wrong cells gave a precision of 0.888 and 46,912 remaining errors.
`bac4071` gave 0.837 and 55,879. Three of them have a lower precision than at `bac4071`, by 0.001 to 0.006, and two of those have more
remaining errors: 585 against 583, and 6,021 against 5,644. They were not traced.

| Table | `06095eaa` | With the fix |
|---|---|---|
| The cascade `chain` | 88 rounds, 8,511 damaged cells | 148 rounds, none |
| The cascade `cycle` | 84 rounds, 10,424 damaged cells | 176 rounds, none |
| 199 chained rules on 1,800 rows | 57 CPU seconds, precision 0.02 | 124 CPU seconds, precision 0.87 |

A limit of 35 batches of lookups saved only 5% of the last one's CPU time, and lowered its precision to 0.85.

These are the lines of `docs/quality.md` that the fixes of the engine changed by 0.001 or more, in precision and recall:

| Tables | `06095eaa` | After the fixes |
|---|---|---|
| `billing`, nightly and frequent | 0.950, 0.817; 0.950, 0.824 | 0.951, 0.817; 0.951, 0.824 |
| `purchasing`, nightly and frequent | 0.925, 0.806; 0.932, 0.821 | 0.930, 0.832; 0.936, 0.841 |
| `random` | 0.904, 0.771 | 0.906, 0.774 |
| `claims` | 0.996, 0.975 | 0.995, 0.975 |
| `insurer` with `error-rate=0.2` | 0.993, 0.978 | 0.993, 0.977 |

Two fell. The dense `insurer` table has 32 more wrong rewrites among 63,201, because a deeper search can carry a wrong repair through
a whole chain: with three batches of lookups, its recall was the old one. `claims` has 7 more among 13,984. They came with the same
step, and were not traced. The worst seed of `random` fell from 0.766 to 0.758, and has 0.766 with only three votes.

## Test

`TerminationTest.consecutiveTyposInAChainAreCorrected`. `RepairQualityTest.lateVotesKeepThePrecision` covers the two side
effects.
