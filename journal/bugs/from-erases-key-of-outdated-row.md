# Under `from`, a reformatted row with one outdated cell lost its key

**Found by** the tester of reference tables. `06095eaa` repairs more of these rows.

**Symptom.** A row with several upper-cased or padded dependents and one outdated dependent had its correct key set to NULL.

**Cause.** Since [the fix for similar entities](from-overwrites-similar-entity.md), `ValueTerm` counted the spelling of a block's
cells only if all of them were variants of their reference values.

**Fix.** A cell that is its reference value reformatted, and no other key's value, counts by itself. A typo still needs all cells.

**Measured.** Generated tables with 2 to 6 dependents, in every combination of clean, upper-cased, padded, mistyped, `N/A` and outdated
cells, with three rows per combination under the correct key and one under a wrong key. No combination is worse than in `06095eaa`.

| Build | Correct key: repaired, of 2,751 | Wrong key: replaced or cleared, of 917 |
|---|--:|--:|
| `06095eaa` | 2,377 | 876 |
| `8b7cc63b` | 2,202 | 876 |
| With the fix | 2,617 | 876 |

No workload of `docs/quality.md` has a rule with `from`.

**Test.** `ReferenceDecisionTest.rowWithReformattedCellsAndAnOutdatedCellKeepsItsKey`.
