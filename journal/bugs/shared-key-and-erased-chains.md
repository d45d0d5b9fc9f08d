# A shared key overwrote addresses, and a chain of correct keys was erased

## Problem

1. Four customers shared a phone and differed in street and zip. Three received the address of the fourth.
2. A row whose two swapped cells each ended a chain, and together determined a third column, lost every key of one chain.
   Two rewrites would have satisfied every rule.

## Causes

1. A row compared only its own repairs. Taking the winner's values also claims that the group's other values are independent
   errors, and nothing charged for that.
2. The search took one swapped cell and then, as its consequence, the third column's value of the group that the row had thereby
   entered. A candidate does not leave a group whose values it has taken, so the other swapped cell could no longer change. Only a
   detach remained, and each detached cell forced the next.
3. A detached NULL spread through a group from which its row differed in a further column too. The correct rows had to change anyway,
   which made a second change look cheap, so three of them lost that column to the one wrong row.

## Rules

| Rule | Where |
|---|---|
| A key is shared if its group has more than two unrelated, well-formed values, none has most votes, and the rule holds for most other keys. Its rows take no other value, unless they agree in more identifiers than they give up | `SharedKeyTerm` |
| Every search evaluates the repair that takes all majorities' values, the most upstream group first | `CandidateGenerator.adoptAllMajorities` |
| A detached NULL spreads only if no other column of its group is violated | `DetachCut` |

## Figures

Precision and recall of one process with one worker. `chains` has 8 to 20 rules in a chain and up to 20 typos, NULLs or copied cells
in a dirty row. `swaps` has two chains of 3 to 7 rules whose ends determine a third column.

| Tables | Before | After | Correct cells erased |
|---|---|---|---|
| `swaps`, 300,000 rows, the 8 seeds of the diagnosis | 0.913, 0.896 | 0.958, 0.908 | 1,733 to 185 |
| `random`, 200,000 rows, the reported table | 0.724, 0.652 | 0.764, 0.652 | 354 to 291 |
| `swaps`, 6 new seeds | 0.958, 0.910 | 0.958, 0.910 | 75 to 78 |
| `chains`, 20,000 rows, 24 new seeds | 0.859, 0.858 | 0.860, 0.859 | 37 to 27 |
| `random`, 50,000 rows, 24 new seeds | 0.923, 0.718 | 0.922, 0.718 | 266 to 252 |
| `insurer`, 300,000 rows, 3 new seeds | 0.991, 0.974 | 0.992, 0.974 | 19 to 16 |
| `claims`, 100,000 rows, 4 new seeds | 0.997, 0.978 | 0.997, 0.978 | |
| `logistics`, 50,000 rows, 6 new seeds | 0.976, 0.858 | 0.976, 0.859 | |
| `billing`, nightly, 3 new seeds | 0.957, 0.814 | 0.957, 0.814 | |
| `purchasing`, nightly, 3 new seeds | 0.916, 0.864 | 0.916, 0.864 | |

The precision of `random` ranges from 0.72 to 0.99 between seeds. The four public tables have the same scores as before. The second rule
also ends the long detaches of `insurer`, which lowered the mean rounds of two 150,000-row tables from 103 to 82.

## Wrong guesses

- **Deleting the discount of `KeyErrorTerm` for a key with several minority values,** which the first rule seemed to replace. Tax fell from
  0.733 to 0.641: its shared keys have a majority, or a composite determinant.
- **Deferring every detach below a confidence of 0.04** by an iteration. Flights gained 0.008 of recall; `random` lost 0.002 and Beers 0.007 of precision.
- **Forbidding an improbable detach if the majorities' values satisfy every rule.** It saved 1 of 291 erased cells in the reported table, and Beers fell from
  0.917 to 0.880. Nearly all of those rows have copied several equivalent keys of another entity, so their majorities contradict each other and some key must go.

## Tests

`DetachInvariantTest` and `EntityInvariantTest.entitiesThatShareAKeyKeepTheirDependents` fail without the rules.
