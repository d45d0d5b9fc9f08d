# Uncommon shapes, unlisted markers and corrupted copies

**Symptoms.**

1. Five rows of `Winston-Salem` lost to one of `Oakton`.
2. Under `prefer latest`, ten spaces, `None`, `NaT` or `#REF!` overwrote real streets.
3. `2130` replaced `02130`, and `MÃ¼nchen` replaced `München`, once a few undisputed cells had the same defect.

**One cause.** The model knew a value's form only as "another sampled value has this trait, or none has". So a rare valid
shape was an error, and a defect that occurred twice was a valid format.

## Rules

| Kind | Rule | Class |
|---|---|---|
| Shape | A value is malformed only if it lacks the column's type of character. An unknown shape counts only if the value is a variant of the conflicting one. In free text any majority is clear | `ValueDomain`, `PriorBound` |
| Marker | Blank cells and spreadsheet errors are missing everywhere. An ambiguous word is missing unless the column uses it as a category or code. So is a value without a digit in a numeric column | `NullMarkers`, `ValueDomain` |
| Copy | Damage that no error undoes (charset, leading zeros, exponent) needs no history or source. Another lossy copy loses a tie, by the ratio of the shapes' frequencies | `Corruptions`, `LossyCopies` |

The count selects the newest value before the engine draws its sample, so the columns under `prefer latest` are sampled
beforehand, in two rounds. Other tables have no further round.

## Options that were rejected without a run

- A longer list of markers for all columns erases Namibia's `NA` and the plan `None`, also as keys and in reference tables.
- Letting every lossy copy lose without history gives one `Ibm` the victory over twelve `IBM`, and one `Yorktown` over twelve `York`.
- A test for wrong charsets that aligns characters with UTF-8 bytes needs no list of charsets, but takes any name of six Chinese
  characters for a misdecoding of any name of two.

A word in another language, in a column of text, still needs `ignore`. R's `NA` in a column of state codes is data.

## Scores

Precision, recall and wrong rewrites, pooled over seeds from 52001. The lines that are not listed are identical: Hospital, Tax,
`insurer` at three error rates, `claims`, long chains, and several typos per row.

| Tables | `703d3f02` | With the rules | Precision between seeds |
|---|---|---|---|
| Flights | 0.886, 0.822, 521 | 0.889, 0.826, 506 | |
| Beers | 0.917, 0.055, 22 | 0.913, 0.055, 23 | |
| `logistics`, 6 seeds | 0.976, 0.858, 386 | 0.976, 0.858, 383 | 0.960 to 0.994 |
| `random`, 14 seeds | 0.928, 0.788, 920 | 0.927, 0.787, 941 | 0.875 to 1.000 |
| `billing`, 3 seeds | 0.957, 0.814, 611 | 0.953, 0.814, 668 | 0.948 to 0.965 |
| `purchasing`, 3 seeds | 0.916, 0.864, 1,175 | 0.917, 0.867, 1,165 | 0.877 to 0.958 |

**Test.** `ValueFormInvariantTest`.
