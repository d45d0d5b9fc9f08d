# Wrong rewrites in large entities and under copied keys

## Problem

The held-out timeline had only 4% fewer wrong rewrites than with `bac4071`; the goal is a third.

## Method

A throwaway generator followed that timeline's one-sentence description: 10,000 rows and 4 days, 3 or 4 independent keys,
entities of 1 to 300 rows, copied keys, a feed with its own format, a stale feed and an implied rule. Each seed has its
own schema and error rates. Its author knew the engine, so it is tuning data. Timelines were replayed in memory with full
passes, and each wrong rewrite was classified by the true error of its row or of its rival.

| 24 seeds that were not used for tuning | Wrong rewrites | Precision | Recall | Identifiers set to NULL |
|---|--:|--:|--:|--:|
| `bac4071` | 13,265 | 0.905 | 0.872 | 145 |
| Before `369c6047` | 7,670 | 0.944 | 0.900 | 150 |
| The prototype of its four changes | 5,866 | 0.958 | 0.918 | 156 |

The generator showed 42% fewer wrong rewrites where the held-out timeline showed 4%, so it lacks some of that table's causes.

## Each change by itself

On 24 tuning seeds, which had 7,253 wrong rewrites and a recall of 0.911.

| Change | Wrong rewrites | Recall | Outcome |
|---|--:|--:|---|
| A value that the last pass accepted is no loaded change. One reloaded row had given it the evidence of a change, so 168 outdated rows beat 141 new ones | 5,471 | 0.933 | Kept |
| `EntityTerm` divides the agreeing identifiers by 0.7 times the lost ones. Before, one excused any number | 6,988 | 0.912 | Kept, without the factor |
| A key is no typo of a rarer one. 94 rows had taken a misspelling of their key | 7,132 | 0.911 | Kept |
| An accepted number is no typo of its loaded revision | 7,194 | 0.911 | Kept. The same for all text: 7,197 |
| A recovered key costs 2 instead of 3.5 | 7,144 | 0.912 | It sets 96 identifiers to NULL instead of 146, but fails the tests of a bridge row and of a copied address |
| A value that few other rows have counts as novel | 7,297 | 0.910 | Dropped |
| n stale rows cost ln n instead of 0.7 ln n | 7,621 | 0.884 | Dropped |
| An insert of the old value after an edit costs 3 instead of 1.5 | 7,225 | 0.896 | Dropped |
| A lossy copy is the last rival | 7,242 | 0.911 | Dropped |
| The same, and a mistyped edit is a copy of a similar new value | 7,129 | 0.910 | Dropped |
| A lossy copy pays no error rate | 7,528 | 0.911 | Dropped |
| A reverse lookup matches only as many dependents as the key's entropy needs | 7,257 | 0.911 | Dropped |

With the kept changes and the cheaper recovery, six seeds of `billing` lost 0.001 of precision, and so did `purchasing`.
The largest remaining cause is a plausible edit of the wrong row, which spreads to a whole entity.

## Constants

Each of 38 cost constants was neutralized alone on nine tables, and the six without effect again on 40. Two changed no
score there either. `MIN_MARKER_DISCOUNT` decides the documented tie between NULL and a marker.
`FURTHER_DISPLACED_CELL_COST` has yet to be tried on `insurer` with repeated errors, for which it was added.

`ErrorModel` samples the minority rows beyond 500,000 violating groups. A limit of 500 changed the wrong rewrites of six
tables of 400,000 rows from 2,073 to 2,072, so the sample stays: it bounds the work of a large pass.

## `wrong-key-rewrites-chain`

The case passes and keeps one wrong cell. Two specimens have the row's species, and only a column outside the rules
tells them apart.
