# Two entities stay two, and one dependent does not overturn its key

## Problem

The nth cell of a block of errors cost 1/n of the second, so replacing a whole record cost about 4, and
claiming a wrong key cost 3 to 11. Two vehicles that shared a tracker became one. Twelve recordings with a
frequent artist's id took that artist's name, bank account and tax number at a confidence of 0.999. In a 2:2 tie,
a record that was copied from elsewhere beat one that no other row had. The rule `ship, berth -> home_port`,
which follows from `ship -> home_port`, rewrote ships and berths.

## Method

One process ran every table with one worker, and without the simulator. Besides the project's workloads it had
three families of throwaway timelines with random schemas and 10,000 rows: `gen` (2 or 3 independent keys per
row, entities of 1 to 300 rows, copied keys and blocks, an upper-casing feed, a stale feed, implied rules),
`chain` (the same with chains of six keys) and `ent` (most errors on all rows of an entity or of a source, and few
mistaken edits). Their author knew the engine, so they are tuning data. Figures are precision / recall, pooled
over development seeds; the recall of a timeline is its error reduction. `random` has 30,000 rows and 24 seeds
unless a count is given.

## The first bounds, reviewed

| Part | Finding | Outcome |
|---|---|---|
| A row with three conflicts in one group skips the clear repairs and looks up its key first | The error model learns from the clear repairs, so it no longer saw such rows. Flights fell from .876/.815 to .768/.680, because half of its rows are such rows and its sources were not learned. `claims` fell from 1.000 to .974 | A key is suspect only if its conflicts, as independent errors, cost more than a wrong key, and from six conflicts. Flights .876; `ent` .908 with three, .911 with six, .912 without the shortcut |
| `isSufficient` and `isIdentified` | Two partial forms of one rule: the first needed a clear majority and no other conflict, the second only restricted recovery | Replaced by `keepsKey`. Extending it to ties, NULL majorities and rows with unrelated conflicts changed no score |
| The same rule for composite keys | Tax fell from .738 to .659: the other key cells and the dependent do identify a wrong key cell | A cell of a composite key can be recovered, but not erased |
| The limit on detaching rows of a protected dependent | It stopped only sides of over 200 rows. In a smaller group the unchanged rows lost their key if most rows had been edited | Kept as a limit. `KeyErrorTerm` now makes the changed rows lose at any size, and their NULL does not spread |
| Six batches of lookups, and two in later iterations | No loss on `chain` or `claims` that could be told from the first part | Kept |

## What each part gains

| Change | Effect |
|---|---|
| `EntityTerm`: 3 for each lost identifier after the first | `ent` .901/.728 to .915/.743; `random` (40 seeds) .905 to .912; `logistics` .951 to .957; Beers .863 to .916; `claims` (100,000 rows, 8 seeds) .995/.967 to .994/.964 |
| It also applies to a row whose key was edited | `gen` .933/.852 to .937/.856; `billing` and `purchasing` unchanged |
| A record that no other row has beats one that others have | Decides the tie of the copied boat. With 2 it changes no score by more than .001; with 5 `ent` lost .015 |
| Agreement with a group is no confirmation if the row has more identifiers of another entity | Needed for the shared tracker |
| A key repair does not pay for propagating to rows that may share its error | Needed for the frequent artist: 1% of a large group was discounted as coincidence, so a recording's second row looked like a witness for its key |
| Subsumed rules are ignored; implied rules confirm nothing and cause no propagation cost | Fixes the ships. No score changes by more than .001 |
| A detached NULL does not spread in a column with several independent determinants | `random` (60 seeds) .890 to .898. In one table a single NULL had detached 350 correct cells |

## Wrong guesses

- **A linear cost for every cell of a block.** A floor of 0.7 per cell lowered the recall of `random` from .697 to .684
  and gained nothing on `ent`. A copied block is one error, however long. Only values that no copy explains are linear.
- **Charging regardless of agreement.** `claims` fell to .819. Its wrong lookups copy all of a member's cells but the key,
  the alternate keys included, and only an agreeing foreign key shows that the key is right. Counting any agreeing
  category as proof let one accidental match merge two entities. Agreement in categories now counts only where an
  alternate key shows that the values are a copy.
- **Charging from the third identifier.** It restored .003 of recall on `claims`, and lost .004 of precision on `ent`,
  .006 on `logistics` and .053 on Beers.
- **Crediting a unique record under equivalent keys.** The rows that share the row's record are then its own entity. The
  test against the minimum repair found it.
- **Charging a detach an error for each upstream group** gained .003 on `gen` and lost .008 on `ent`.
- **Charging for edits that spread several identifiers** lost .005 of recall on `gen`; for loads it changed nothing.
- In a tiny table every column looks like an identifier, so a street and a zip detached a customer. A column with fewer than
  about 50 values now counts as half of one.

## Not done

- Which of two entities with one key is its owner is often undecidable. The smaller one is detached, and a detach always
  counts as a wrong rewrite: a third of those that remain on `ent`.
- A wrong key and a whole record copied without its key look identical. The pass prefers the key, so `claims` has a few more
  wrong decisions of that kind.
- The cost of the other side's errors has no `EntityTerm`, because a row does not know that side's other cells. The two leads
  of a dispute can therefore differ by about 3.

## Ablation of the constants

Each constant was neutralized alone, on `ent`, `gen`, `random` (20 seeds), the other workloads and the four public tables.

| Constant | Without it | Outcome |
|---|---|---|
| The factor on a key's frequency (0.7); a slack of 0.3 in the entropy of an identifier; a cheaper recovery of a key with 100 rows, and that threshold; the NULLs expected per determinant of a detached cell | No score fell by more than .003 | Removed |
| The cap on one row's cost | `random` .907 to .829 | Kept |
| The cost of each group of a block | `claims` 1.000 to .934 | Kept |
| The evidence of a shared key | Tax .738 to .646 | Kept |
| A category as half an identifier | `logistics` .974 to .966, `insurer` .995 to .991 | Kept |
| The caps on confirmation, on that of a recovered key, on the groups of a block and on a key's frequency | .002 to .009 on one table | Kept |
| The factor on a key's agreement (0.8); the cost of a propagation; a recovery that costs more than a detach | No score changed by more than .003, but three small tests of bridge rows and addresses failed | Kept |
| The weights of `HarmModel` | No score changed by more than .006 | Kept: the scores count every cell as 1, and these weights are the objective |
| The cap on the entities that share a key | No score changed | Kept: without it the evidence grows with the number of typos in a huge group |

## Implied rules, again

Removing the implied rules from the tuning timelines showed that they still changed the result.

- A subsumed rule `a, c -> x` with `x -> a` made a path from c to a. The distinct values of c then counted as entities against
  an edit of a's rows, and correct edits were reverted. Without that path, `gen` (16 new seeds) went from .942/.797 to .946/.822,
  exactly its score without the rule.
- A rule that follows from a chain cost `chain` .007/.068, mostly when an entity moved to another parent. Its dispute now waits for
  that of the chain's first link in the same group: .975/.880, against .970/.818 before and .977/.886 without the rule. No other score
  changed by more than .001.
- Ignoring such rules in the first two iterations recovered the rest, and .011 of recall on `gen`. It was not kept: `random` lost
  .009/.010, and every table with a NULL in a chain needs further iterations.
