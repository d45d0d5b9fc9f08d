# Resolver assignment and split groups

## Problem

A suspect group's values go to one resolver. The hash owner rarely holds any of them, and the largest
holder can be the same node for every group. The current figures are in
[docs/count.md](../../docs/developers/count.md).

## What a holder saves

The expectation was a gain on clustered rows only, because one of k equal holders saves 1/k of the
tuples. That was wrong. Resolvers keep their counts for the whole pass, so most of a group's bytes are
the summary that goes to the dirty row and the update that comes back. The estimate in `Suspect`
includes the update, which makes the dirty row's node the largest holder. On scattered rows that saves
10% of all bytes of a pass. No strategy is measurably faster than another.

## Keeping the cap without a central list

Bytes relative to the optimum on 100 small instances, and the peak load on large ones:

| Greedy variant | Scattered | Clustered | Half on one worker | Peak load, half on one worker |
|---|--:|--:|--:|--:|
| Each owner may fill an equal share of every cap (5797b85) | 1.012 | 1.168 | 1.105 | 1.81 |
| Owners add up their demands by priority (317fe0d) | 1.004 | 1.036 | 1.090 | 1.39 |

Equal shares need no communication, but an owner's few groups are lumpy: it rejects a holder that is
far below its cap overall. That cost 7% even on 100,000 clustered groups. One reduction of eight
numbers per worker removes the loss, so the second variant is the one in use.

## Resolving a conflict where its rows are

The strategies above were removed, because they saved no time. The decision engine then got two aggregations of its own
per iteration, the support and the votes of each dispute, which went to the dispute's hash owner.

Now the group's resolver, which knows the addresses of the selected rows, names the worker that has at least half of
them. That needs no round and no list of loads: such a worker aggregates at most about twice its own rows, and searching
one of those costs far more. Any other dispute stays with its hash owner. `c3dda8f` is the last commit with hash owners only.

3.2 million insurer rows on 16 in-process workers, 1% changed by a load; per worker, last three of five passes:

| Rows | Resolver | Aggregation, KB | Busiest, KB | Inference, KB | Inference, CPU ms |
|---|---|--:|--:|--:|---|
| Scattered | Hash owner | 229 | 241 | 3,061 | 408, 413, 404 |
| Scattered | Majority worker | 189 | 222 | 3,022 | 406, 407, 410 |
| By `customer_id` | Hash owner | 81 | 90 | 2,639 | 447, 440, 433 |
| By `customer_id` | Majority worker | 18 | 24 | 2,576 | 456, 456, 435 |

The majority worker is the default because it ships less and takes the same rounds. It gains no measurable time, as
before: extrapolated to 100,000 dirty rows it saves 2 to 3 MB per node, or under 0.1 s. There is no switch, because nobody gains by one.

- We expected more on scattered rows, where most conflicts have one minority row. But those are repaired before any vote,
  and the remaining ones mostly have their whole group selected.
- The table has no client edits. With a disputed edit, any worker may contribute an overruled one without knowing the
  majority worker, so the support then uses hash owners. Forwarding those edits would cost a round.
- Moving a group's counts, so that lookups become local, was not built. A requester cannot know that it holds a whole
  group without asking the owner, and the lookups' bytes differ little with the placement (677 and 550 KB), because most
  are of groups such as zips that every worker has.

## Split groups

The criterion is the number of distinct tuples, not of rows. Rows would split the hot zip, which local
aggregation has already reduced to a few entries per node. Heavy keys are found before the screen's
first round, because their entries alone would overload the owner.

Splitting by a hash of the whole tuple would have reused the resolver's code, but a value's count would
then be spread over many workers, and their top three values would not determine the group's. Each
column's values are therefore hashed separately.

The property test found one bug here. Partial summaries used the short encoding for a uniform column,
which assumes that the column's count equals the group's row count. In a part it does not.
