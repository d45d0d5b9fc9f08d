# One decision engine

## Problem

Four voters decided row by row, ignored write history and gave no confidence. On the timelines 0.2.0 had
precision 0.65 to 0.68 with nightly passes, and made the table worse with frequent ones.

## Options

- **Ship each conflict's rows to one resolver.** Not built: it needs connected components first, and large
  groups connect everything.
- **Vote on whole tuples.** Not built: three rows with one typo each have no right tuple.
- **Chosen: each row prices its own repairs, and a dispute goes to the greatest lead.** A lead is the cost
  of giving the value up less the cost of the rivals being wrong. One bounded record per disputed value
  carries its witnesses and history, so the counter needed no new summaries.

## Steps and their own effects

Development seeds, single runs. Several timeline steps were measured together.

| Change | Effect |
|---|---|
| First version | Insurer 0.997, random median 0.893, Flights F1 0.665. Billing: precision 0.873, 37% of mistakes spread |
| Correlated rows wait for the vote | `detach-erases-identifiers`: 17 damaged cells to 0 |
| A bound on one row's cost; no typo evidence inside a block | The worst random table: 0.15 to 0.91 |
| A key is not a source; a larger sample of the sources; their weight grows with the noise | Flights 0.74 to 0.86 |
| Look up whether another entity has an edited value; similarity to the replaced value is no evidence | Billing seed 1: precision 0.873 to 0.915, mistakes spread 37% to 25% |
| Novel loaded values; overruled edits add up | Nightly precision 0.90 to 0.93; with frequent passes up to 9.9% of the edits overwritten, then 1.9% |
| A NULL spreads through one group only | One random table: 32,000 destroyed cells to under 400 |
| A class is as large as its value's own group | Stopped a wrong value from flooding a class of two independent keys |
| Row timestamps | `stale-majority`: 1,719 damaged cells to 30 |
| Clear repairs before the first vote | The engine's profile samples fell by a quarter, and bytes per row from 10.7 to 9.0 |
| A cost for each group that a block spans | Claims 0.86 to 0.99 |

## Wrong guesses

- Pruning a candidate by its total cost before its lookups was unsound: insurer 0.987 against 0.995.
- Ending the search whenever one repair settled two groups changed answers (151 against 51 damaged
  cells). The second conflict must be one that no other key could resolve.
- The bound on a row's cost was skipped above 800, which was meant to detect directives. Groups of over
  270,000 rows reached that, and one row overturned a hot zip at 10 million rows.
- At 160 million rows the first versions did not finish. Unrelated typos collide into tied groups, and a tie
  sent the whole row to the vote. Both this and the bound were fixed together.
- Weighting witnesses by each source's reliability lowered Flights (0.767 to 0.740).
- No setting of 21 constants moved the random median above 0.942. Most remaining errors are symmetric: a
  wrong root key against a copied block, and ties between 1:1 keys.
- Limiting clear repairs to three batches of lookups saved 16 rounds, but long blocks were then never
  learned: 645 damaged cells on `chain`, against 7.
- A first final run, on seeds 1001 to 1003, gave `purchasing` 0.880 nightly and 3.9% of the edits
  overwritten. Three fixes for `chain` and `billing` followed, so the published figures use seeds from 2001.
- Cheaper mistaken edits trade 24% of mistakes spread and 1.2% of edits overwritten for 20% and 2.0%.

## Not done

- **Speed.** The engine took about 240 µs of CPU per dirty row on a loaded machine, before the last
  pruning changes, against a budget of 20. A pass has 90 to 170 rounds. The time goes to the few rows with
  many conflicts: each batch of lookups repeats their search, and each step of a closure rebuilds its
  `Candidate`. Untried: keep the search between batches, extend candidates in place, fetch the next level
  of groups at the resolver, and fold the status round into the count.
- Overruled edits are found by reading every row that has one, whenever an edit is disputed.
- The sample is sent in every pass with a violation, which is a fixed cost of an incremental pass.
- The test of the fast path covers the early end of a search. Clear repairs use the cost function, but with
  the error rates of the minority cells, so a vote could decide them differently.
- No test overturns a group of 270,000 rows; that fix was checked at 10 and 40 million rows.
- On the timelines, confidence ranks wrong decisions poorly: mistaken edits that look right have 0.94.
- The random median is 0.896 on seeds from 2001 (0.2.0: 0.897) and 0.930 from 1001 (0.918).
- With phones shared by two customers under `->`, 445 correct cells are overwritten (0.2.0: 143 to 192),
  too few per rule for the guard. A novel well-formed value should count against a copied block there.

## Speed on 16 machines, and what to try next

At `8a57c07`, with 160 million rows, inference took 50 s of a first pass and 101 s of a nightly pass. Every
cell that a load had changed went to the vote. Such a cell now takes a clear repair if it loses by enough to
rule out a real change. That cost `billing` 0.6 points of error reduction; its gain in time is not measured.

Untried, in order of expected gain:

1. Price one row for each distinct tuple of a contested majority, instead of all its rows.
2. Keep a search between batches of lookups, and extend a `Candidate` in place.
3. Do not follow the closure of a wrong root key before its reverse lookup.
4. Run reverse lookups and `SharedValues` in one batch per pass, on indexed columns only.
5. Return the next level of groups with a lookup, and fold the status round into the count.
6. Compile the search before the first pass: it needs five passes to reach its speed.

## A conflict that the search does not reach

At `c02b697`, a pass over 160 million rows (seed 754945509) aborted on a reservation of 2 GB. Three rows had no
candidate that resolved one of their conflicts. Their cost of yielding was therefore infinite, and each challenged a
majority of 1 to 14 million rows, which the next count selected completely.

- Refusing a challenge by fewer than one row in 10,000 let the pass commit. It was dropped, because it is a threshold
  and leaves the infinite lead in smaller groups.
- Such a conflict now costs what a wholly wrong row costs, like one that has only poor candidates.

No small table reproduces it: 15 generated tables of 20,000 rows with 10 to 30% dirty rows score the same with and
without the change, and so does a row with 12 independent errors. Why those three rows had no candidate is unknown.
