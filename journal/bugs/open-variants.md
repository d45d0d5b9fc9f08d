# Variants that broke the first fixes of the wrong-answer bugs

A tester who wrote none of the fixes tried other inputs of the same kinds at `3d4617d7`. All are tests now.

| Input | Result then | `703d3f02` | Fix |
|---|---|---|---|
| Literal quotes around rows with a space after each delimiter | 2 of 300 rows loaded, with exit code 0 | Refuses | [ambiguous-csv.md](../design/ambiguous-csv.md) |
| Multi-line addresses and notes | Refused without `--quote` | Loads | The same |
| `COPY` with literal quotes, or a header with other names | Merged rows; swapped cells | The same | The same |
| `Okt 25` beside `2025-10` | Duplicated the table | Refuses | [near-duplicates.md](../design/near-duplicates.md) |
| Four feeds of really new keys | Refused | Loads | The same |
| `########` or `2130` under `prefer latest`; two `Z¸rich` | Overwrote the originals | | `9d4e51bb` |

Each first fix had been checked only against the inputs of its own script. Four of these were regressions that a comparison with the previous release would have shown.

## Two anomalies of the history check were its model's

It had reported violations after a `reject`, and a count of 142 instead of 143 after an `--if-newer` load. Its model predated these documented rules:

- A conditional load does not insert a key whose tombstone is as new.
- A write that repeats the stored value ends no exception, and neither does a load that repeats a value that a pass has replaced.
- No `undo` or `reject` restores a cell that has an exception.
- An empty cell of a reference table says nothing.

An exact model of an exception's end would repeat the product's history logic. The model now keeps two sets instead: the cells that certainly have an exception, and those that may.
A repaired snapshot must have no violation outside the second, no pass may rewrite the first, and all counts must lie between them. With that, 1,954 fault-free steps with 83
tombstone hits and 5,872 rejected cells, 62% of them checked exactly, had neither anomaly. One exception had one cell more than the upper bound, after an applied dry run and a load with
concurrent writes. That was not isolated: the model infers the order of such a load from the final rows, which does not determine the values in between.

`RandomHistoryTest` failed for seed 275 at `01d12f97`. It rejects one decision twice with other determinants, and writes the row during the second reject. The store then keeps the first
reject's determinants, and the model takes the second's. Both are those of a rejected pass, as docs/review.md promises.
