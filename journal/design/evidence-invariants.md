# Bounding the priors, and telling loads from changes

## Problem

At `bac4071`, table-wide statistics could outweigh any local evidence. Six rows with `PA` lost to one with `CA`, an
upper-cased feed overwrote the other feeds, a birth date was taken for an update time, and the surname `Null` lost to
its own typo. `9df086e` added first bounds. It still failed on a source's format and on empty strings, read a majority of
600,000 rows for one old cell, and let a stale 3:2 majority from one source win.

## Method

Figures are precision / recall, pooled over seeds from 1; for a timeline, recall is the error reduction. Static tables
have 50,000 to 200,000 rows. `repeated` is `insurer` with repeated errors. Timelines were replayed in memory with full
passes. Two of them are throwaway generators with random schemas: *keys* (independent keys, entities of up to 300 rows,
a feed that upper-cases names) and *chains* (five levels). One mistaken edit there moves up to 600 cells, so a difference
under 0.005 is noise. The engine changed in parallel, so only the figures of one line are comparable.

## Where each invariant is enforced

| Invariant | Class | Property test |
|---|---|---|
| Local evidence bounds the priors | `PriorBound` | `LocalEvidenceInvariantTest` |
| A lossy copy is not a change; a new value on most rows is | `LoadedChanges` | `LoadedValueInvariantTest` |
| Times and NULLs are not guessed | `NullMarkers` defines a marker, `ValueTerm` weighs it, `DirectiveTerm` has `ignore` | `MeaningInvariantTest` |
| Evidence grows with the blast radius | `BlastRadius` | `BlastRadiusInvariantTest` |

## What the first bounds gained

| | `bac4071` | `9df086e` |
|---|---|---|
| `repeated` | 0.976 / 0.953 | 0.986 / 0.947 |
| `billing` | 0.939 / 0.738 | 0.947 / 0.748 |
| `purchasing` | 0.857 / 0.656 | 0.916 / 0.752 |
| Flights | 0.875 / 0.811 | 0.768 / 0.681 |
| 300 customers who moved, with the new address on a minority of rows and an undeclared time column | 0.991 / 0.981 | 0 / 0 |

The bound on the priors was the obvious suspect for Flights, and was innocent: without it Flights had 0.767. The cause
was that rows with a suspect key skipped the clear repairs, from which the sources' error rates are learned. Learning
those rates from the minority cells instead gave 0.799 and cost `billing` 0.012, and was dropped.

The last line is the price of not guessing times. With `prefer latest` that table has 1.0 / 1.0.

## The stale majority

The defect came without a reproduction, so six histories were tried with four kinds of column, each on 20 groups. Three
mechanisms let one source's old value win 3:2.

| Mechanism | Fix |
|---|---|
| A load replaces a value, a pass accepts that, and one source sends the old value again. Only values that an *edit* had replaced were stale. Without a source column the new value survived in 0 of 20 groups, also at `bac4071` | A side carries a 64-bit Bloom filter of the values that loads have replaced in its cells. Now 20 of 20, also if the stale rows are inserted |
| New in `9df086e`: a value on most rows took the time of an edit, whatever its sources, so one source superseded a client's edit | Only two sources cancel an older edit. A load's time ranks below every edit, so its rewrites are no longer stored as spread edits |
| New in `9df086e`: exactly 3:2 was a clear majority, which muted all evidence against its value | 3:1 is clear |

A fourth case remains by design: all five rows arrive in one load, and only an undeclared time column tells them apart.

## Each change by itself

| Change | Without | With |
|---|---|---|
| A replaced value that one source sends again is stale | `billing` 0.948 / 0.760 | 0.948 / 0.761 |
| Two sources may load any value, not only a unique one | *chains* 0.900 / 0.719 | 0.906 / 0.727 |
| The bound covers plausible edits | *chains* 0.905 / 0.725, 1.0% of correct edits reverted | 0.906 / 0.727, 0.8% |
| The bound also covers a majority that a load has just written | *keys* 0.919 / 0.829 | 0.921 / 0.832 |
| The bound covers a NULL majority | `claims` recall 0.980 | 0.977; 0.980 if one source's NULLs count once, which was chosen |
| A malformed majority is clear from 6:1, not 3:1 | `repeated` recall 0.943 | 0.946 |
| One changed digit of a long number is a typo | *keys* 0.920 / 0.833 | 0.931 / 0.845 |
| A further stale cell costs 0.4, not 1, after a written key | *chains* 0.928 / 0.739, 1.3% of correct edits reverted | 0.933 / 0.765, 0.3%. Applied also to keys that the pass rewrote, it took `repeated` from 0.970 to 0.952 |
| A source's format | 256 part numbers lost their hyphen in one of three catalogs | None; no workload's score changed |

The bound as a whole costs `repeated` 0.009 of recall (measured before the malformed majority's 6:1), because errors
there do reach 6:1. It gains 0.001 on `logistics` and `random`. The blast radius changes no workload's score, and
without its 64 free entities `billing` falls to 0.947 / 0.719.

## A source's format

| Option | Verdict |
|---|---|
| Count shapes by source in the clear repairs | As at `bac4071`. A source that only ties has no clear repair |
| Count features by candidate source column in the error model's round | Not built: about 84,000 counters for 70 columns and 30 sources |
| **Keep the sample's rows aligned across columns** | No further round or read, and a column's formats are computed only if it has a conflict. Small sources are missed |

The error counts are now taken for every candidate source column at once, which saves the round that chose it.

Two versions were wrong in ways that no small case showed:

- **A source's own values are no format.** With `feed -> source_system`, one feed's `broker-gateway` was the only
  hyphenated value, and 20,000 correct cells took a typo without the hyphen (`repeated` precision 0.23). Now each distinct
  value counts once, the original must come from a source without the format, and an abbreviation drops more than one byte.
- **The pooled rows are no reference.** One source that abbreviates made two of the other four look unusually long
  (precision 0.88 on that table). The reference is now the median source.

## Wrong guesses

- Treating every edit that differs only in digits as a typo gained *keys* 0.022 and cost `billing` 0.013 of error
  reduction. Six unchanged significant digits separate phone numbers from prices.
- `getAnomalyCost` looked like a test of form, but by construction up to 5% of correct new values have an unseen length or
  trigram, so property tests failed on plausible edits. Using only shapes and fixed lengths everywhere gained `billing`
  0.001, but a regression check showed `purchasing` falling from 0.906 to 0.892. Only `PriorBound` has the narrow test
  now. That is one decision for which `purchasing` was not held out.
- The similarity cost was taken to recognize every typo. In a column whose values all resemble each other (`Springfield 17`)
  it is near zero, so typos counted as plausible edits and spread; `bench soak` showed it, and no quality workload did.
  The bound now compares the two texts directly.
- Every load was taken to supersede the value that it replaced. One stale row, loaded after a real change of 190 rows, then
  made that change stale. A load that restores an earlier value, or that is a cell's newest write, now supersedes nothing.
- Refusing large repairs of low confidence looked like the least damage. Of 4,300 cells in decisions of 40 or more cells
  below 0.2, 3,900 were right: the confidence was wrong, because it compared the blast radius with an exception.
- Linear counting with 64 bits was trusted up to a full mask. It put 343 policies near 220, and six edits repriced them.

## Ablation of the constants

Removed, because no score changed or fell by more than 0.001: the cost of a further mistaken cell, of a malformed value,
of a lossy copy, the factor for a tie in sharing, the limit of 100 rows whose form was examined, and two guards of the
test for a lossy copy.

| Kept, although their effect on the scores is small | Why |
|---|---|
| `REVISION_COST` | Without it Flights takes 71 rounds instead of 62 |
| The evidence for a default value, `MIN_CORRECTION_SHARE_RATIO`, the blast radius | Each has a case in the invariants' tests |
| `MIN_NULL_DISCOUNT` (Flights recall 0.809 without it), `MAX_PRIOR_EVIDENCE` (`random` 0.909 with 0) | They decide ties |

The largest effects: `WRONG_ROW_EDIT_COST` (*keys* 0.931 to 0.869 without it), the larger sample of the sources (Flights
0.875 to 0.759), `NOISY_SOURCE_FACTOR` (Flights 0.814) and `MAX_NOVEL_EDIT_EVIDENCE` (`billing` recall 0.771 to 0.746).
`LOADED_CHANGE_COST` and `MAX_ERROR_COST` are trade-offs: removing the first gains `billing` 0.008 of recall and costs
*keys* as much; raising the second to 9 gained `claims` 0.011 and cost `billing` 0.009. The pseudocounts of the
statistics were not ablated.
