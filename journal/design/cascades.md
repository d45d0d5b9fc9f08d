# Giant classes under policy `merge`

## Problem

A class can be a path through every row and every node. Label propagation needs as many rounds as
the path has hops between nodes.

| Rows in the path, 16 workers | Label propagation | Whole pass with star contraction |
|--:|--:|--:|
| 1,000 | 743 | 30 |
| 10,000 | 6,069 | 35 |
| 100,000 | 63,159 | 54 |
| 1,000,000 | 602,093 | 71 |
| 10,000,000 | 8,257,561 | 84 |

These are the first measurements, at commit cc04978.

## Choice

1. A union-find on each worker makes every local component one vertex.
2. Each exact key goes once to its hash owner, which links the components that hold it. No vertex id
   has to travel back.
3. Random-mate star contraction runs until 8,192 edges are left, and one worker finishes. Before each
   phase a worker reduces its edges to a spanning forest.
4. Pointer jumping takes each vertex to its root in O(log log n) rounds. Undoing the phases one by
   one would have cost two more rounds per phase.
5. The class votes in two levels, first by (class, value) and then by class, so that a class with
   millions of distinct values overloads no worker.

Large-star/small-star was not built: its proven bound is O(log² n) rounds.

## Known cost

A class may run through groups that are not violated, so `merge` ships all keys of a column with
several rules: 95 bytes per row on `path`. On a cycle it does so for each column and sweep: 4,773
bytes per row on the 32-column `cycle`. Growing classes outward from the violated groups would ship
less, but takes as many rounds as the class's diameter.
