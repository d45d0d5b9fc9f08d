# One cost function per row

## Problem

Voting column by column pays for one wrong decision in many cells: a wrong policy number overwrites 50
dependents, and a repeated error wins its vote. The class stage alone had precision 0.883 on the insurer
table and a mean of 0.725 on random tables.

## Decision

Each dissenting row chooses its most probable explanation, for all columns at once. The decision is a
pure function of the row, of group summaries and of global statistics, so it needs no coordination
between rows. Belief propagation between rows and groups was considered and not built: it needs a new
exchange primitive and several rounds per iteration.

## What each part gains

Precision / error reduction with one part removed, on development seeds: the mean of random 1-20
(100,000 rows), of logistics 1-6 (50,000), insurer 1 and the mean of insurer 1-2 with repeated errors
(300,000). Hospital is F1. The parts were removed in a temporary copy of the code.

| Variant | Random | Logistics | Insurer | Repeated | Hospital |
|---|---|---|---|---|---|
| Everything | .888 / .630 | .976 / .844 | .993 / .973 | .966 / .907 | .925 |
| No inference stage | .725 / .408 | .757 / .550 | .883 / .845 | .789 / .675 | .920 |
| Placeholders only | .747 / .441 | .778 / .589 | .883 / .845 | .789 / .675 | .920 |
| First sweep only | .781 / .498 | .781 / .593 | .884 / .846 | .811 / .713 | .925 |
| No third sweep | .884 / .629 | .974 / .842 | .990 / .967 | .950 / .886 | .925 |
| No reverse lookups | .870 / .612 | .873 / .726 | .976 / .952 | .949 / .886 | .925 |
| No block discount | .852 / .542 | .984 / .852 | .993 / .972 | .978 / .920 | .919 |
| Repeated errors cost as independent ones | .866 / .595 | .975 / .843 | .990 / .967 | .954 / .882 | .912 |
| No frequency of individual values | .871 / .614 | .974 / .841 | .990 / .968 | .951 / .890 | .925 |
| No value format | .886 / .626 | .973 / .839 | .993 / .973 | .965 / .903 | .919 |
| No edit distance | .885 / .626 | .975 / .843 | .993 / .972 | .965 / .905 | .925 |
| No sources (Flights .841 to .694) | .885 / .624 | .976 / .844 | .992 / .972 | .965 / .906 | .925 |
| Majorities never contested | .888 / .629 | .976 / .844 | .993 / .973 | .944 / .875 | .925 |
| No cost for a dispersed group | .888 / .630 | .975 / .842 | .993 / .973 | .966 / .907 | .925 |
| One error rate for all columns | .889 / .630 | .977 / .845 | .993 / .973 | .966 / .907 | .925 |

Error rates per column gained nothing and were removed: wrong keys inflate the counts of their
dependents. The block discount is a real trade-off. It costs about 0.01 where blocks are rare and gains
0.09 where they are common.

The cost constants are first guesses. Moving any of nine of them far in either direction changed the
mean error reduction on random tables by less than 0.01, so they were not fitted. The logistics
generator was written after the cost function; its first run had median precision 0.978.

## Failures and wrong guesses

- **Discounts were exploitable.** A row that is alone in its groups pays the full prior of its values.
  By claiming a block error it could pay the pooled cost instead, so correct rows set their keys to NULL
  (precision 0.966). A cell that no other row constrains now gets no discount.
- **Best-first search got stuck.** Half-repaired stale addresses conflict with groups of thousands of
  rows, so the search never reached the full repair and detached 11 cells (precision 0.822). Completing
  every move greedily fixed that, and made deeper search useless: error reduction .592 with one
  expansion, .583 with six.
- **Stray values made a placeholder.** A large group with a correctly NULL dependent and eight wrong
  values looked dispersed. On random seed 14 this damaged about 4,500 keys and made the table worse.
- **Source accuracy per column lowered Flights** from F1 .688 to .64-.65, and so did ignoring NULLs
  (.66-.68), because sources copy each other's wrong times. One accuracy per source, with NULL as a
  disagreement, gave .736 as the weight, .796 as -ln(error rate) and .838 as odds.
- **Fewest cells is not what users expect.** A row with another household's street and zip got that
  household's phone. Comparing the number of such rows with the number of isolated errors restores the
  expected result and costs 0.002 of error reduction on random tables. Never recovering a key against
  two dependents would cost 0.008 of insurer precision.
- **Hospital depends on one tie** between `po box 287` and `poxboxx287`: F1 .925 or .923. Ranking
  anomalous values by unknown bigrams decides it, and changes nothing on the generators.
