# Invariants as conditions

**Problem.** The manual states invariants, but each was a bounded cost. Whether one held depended on unrelated errors in the table, and `trust` or `prefer latest`
outweighed it. Independent tests of 0.3.0 showed this with 20 small tables.

**Decision.** A candidate that breaks an invariant is not generated, and a value that must lose is ranked below all evidence. The costs choose among the rest.
Larger constants were not tried: a directive costs 10^7, so no constant holds both with and without one. The conditions use what a worker already has, so the votes'
messages are unchanged. Only the new round under `prefer latest` waits for cluster version 9.

## Scores

The commands of docs/users/quality.md, on seeds from 91001, before (0.3.0) and after. The spread is the range of the precision between the seeds, before.
The changes were measured together, except where the next section says otherwise. No workload has a directive, so only `CustomerInvariantTest` covers those.

| Table | Runs | Precision before | After | Spread | Recall before | After |
|---|--:|--:|--:|--:|--:|--:|
| billing-5 | 3 | 0.9655 | 0.9661 | 0.019 | 0.8293 | 0.8327 |
| billing-nightly | 3 | 0.9692 | 0.9695 | 0.007 | 0.8290 | 0.8315 |
| claims | 6 | 0.9980 | 0.9980 | 0.003 | 0.9816 | 0.9816 |
| hospital | 1 | 0.9579 | 0.9579 |  | 0.8939 | 0.8939 |
| flights | 1 | 0.8893 | 0.8841 |  | 0.8264 | 0.8299 |
| beers | 1 | 0.9125 | 0.9125 |  | 0.0550 | 0.0550 |
| tax | 1 | 0.7333 | 0.7333 |  | 0.0110 | 0.0110 |
| hierarchy | 10 | 0.9477 | 0.9477 | 0.071 | 0.9446 | 0.9446 |
| insurer-dirty | 1 | 0.9926 | 0.9933 |  | 0.9753 | 0.9753 |
| insurer-repeated | 3 | 0.9767 | 0.9767 | 0.013 | 0.9319 | 0.9319 |
| insurer | 3 | 0.9945 | 0.9945 | 0.001 | 0.9774 | 0.9774 |
| logistics | 10 | 0.9696 | 0.9695 | 0.037 | 0.8554 | 0.8553 |
| purchasing-5 | 3 | 0.9329 | 0.9325 | 0.046 | 0.8657 | 0.8656 |
| purchasing-nightly | 3 | 0.9199 | 0.9194 | 0.036 | 0.8926 | 0.8924 |
| random | 30 | 0.9128 | 0.9109 | 0.210 | 0.6921 | 0.6883 |
| rental-nightly | 5 | 0.9437 | 0.9451 | 0.042 | 0.8003 | 0.8002 |

Flights has no seeds. It loses 0.005 of precision and gains 0.003 of recall, and 94 of its correct cells are damaged instead of 105. The loss on `random` comes from rows whose whole
record is another entity's. The invariant takes their key as wrong, where the costs had learned that this table copies records.

`bench quality --rows 200000 -P error-rate=0.2` took 56, 63 and 68 CPU seconds before, and 58, 58 and 63 after. That includes generating the table, and the machine was
overloaded, so it excludes only a large slowdown.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Separate by the row's conflicts | Most of the 32 pairs still merged. The street's violation waits for the phone's, so it was no conflict yet | Read waiting columns from the group's counts |
| Separate in spite of an equivalent key | `claims` fell from 0.998 to 0.770: rows with a copied person lost their right member id | Not if the row also conflicts under that key, and agrees with the group in something |
| Every absent key loses | `claims` 0.981: its county `00000` is real | Not for a code of the column's format with a clear plurality |
| Count noisy columns as identifiers, and rank only the rows that face NULL above it | Flights 0.875. Turning either off gave 0.880 and 0.885 | No identifier has 30% of minority cells, and all real values get the rank |
| Ignore upstream keys | `random` 0.901, one seed from 0.955 to 0.834. My first guess, columns that follow a copied key, changed nothing | Look up the upstream group, whose other rows confirm the key |
| Any shared identifier makes one entity | Most housemates with a mistyped id merged | A household's key, its dependents and one more identifier do not count |
| Every revision is a plausible edit | One edited digit of a number plate overwrote 264 rows of `rental`. My first guess, the test for an address, was wrong | Not in an alphanumeric code. This used the held-out workload to find a bug |
| Link the cells of any load without an insert time | Flights 0.776, because its only load has the time 0 | The write must be later than every insert |
| Link all cells of one write | A mistyped surname beside a new email overwrote a clear majority | A similar value must be a code that belongs with the changed column. The scores above are from before this and the next two changes |
| Detach the rows of a newest text that may be a marker | Eight customers who became `Deceased` lost their ids | Undone |
| Detach every newest value that may be a label | The surname `42` erased an id that six other cells confirmed | Only in a key's only dependent |

## Evidence that cannot be told apart

| One case | The other | Result |
|---|---|---|
| Four customers move to `Rosewood Manor` | A feed writes `Keine Angabe` for four | The pass aborts. An exact rule cannot be withheld, and detaching the rows erased correct ids |
| `One Size` among sizes, `911` among models | `k.A.` among sizes, a stray number among names | The value loses and reaches the review. If it is its key's only dependent, it stays and its row is detached |
| `Žiauliai` is a new town | `Espańa` is `España` in a wrong charset | Letters with the same accent are two spellings. Any other pair is a copy, and reaches the review |
| Housemates whose emails differ in one digit, under a false `phone -> email` | One customer's repeated typo | Two entities, if the rules give both keys several identifiers. Under `phone -> street` alone it is a typo |

A protected key cannot be detached, so two entities that share one are still merged.
