# The baseline of an incremental pass

## Problem

An incremental pass may skip every group that has not changed since a state in which all rules held. It
must know such a state, and every change since then, through aborts, dry runs, undos, loads and rule
changes.

## Options

| Option | Result |
|---|---|
| A set of changed keys per shard, cleared by each pass | Needs its own rollback for aborts and dry runs, and grows with a load. Not built |
| **Compare each cell's log position with the baseline's marker** | Storage keeps those positions anyway, so that later writes win. The controller stores one pass number |

An abort or a dry run changes nothing. An applied dry run becomes the baseline with its own old marker, so
the writes made while it waited count as changes. A rule change, or the release of the baseline's snapshot,
makes the next pass full. `IncrementalBaselineTest` compares an incremental and a full dry run after each of
20 random steps; 25 seeds passed (`-Dfdrepair.baseline.seeds=25`).

## Rows or cells

The first version treated every cell of a changed row as changed. With one cell written in 0.1% of 1
million rows, on 4 nodes:

| Wrong writes | Rows | Cells |
|---|---|---|
| 1% | 0.97 MB, 12% of a full pass | 0.61 MB |
| All | 1.82 MB, 20% of a full pass | 1.47 MB |

The two columns are from different commits. On one commit, `bench engine incremental` gave 1.74 and 1.46
bytes per row for the second case. A patch does not change a cell's position, so after an undo the pass falls
back to whole rows.

## When a full pass is better

`bench engine incremental --rows 1000000 --workers 4 -P error-rate=R`, in which every change is an error, on
a busy machine:

| Changed rows | Full: bytes per row, seconds | Incremental |
|---|---|---|
| 0.1% | 8.9, 1.3 | 1.5, 1.9 |
| 0.5% | 10.5, 1.4 | 3.3, 1.7 |
| 2% | 14.7, 2.8 | 7.5, 3.7 |

The guess that an incremental pass would also be much faster was wrong: without a network it is slower. The
limit is 2% of the rows, where it still halves the bytes. On a cluster whose network is not the bottleneck,
`--full` can be the faster choice.

## Disk use under a schedule

Over the first 100 scheduled passes the data directory tripled, which looked like a leak. In one replica all
segments but the loaded one were under three minutes old, and over passes 100 to 200 the size only oscillated. With 10,000 rows, whose
cells are all overwritten within minutes, each new segment had the same size of 1.0 MB, and a replica kept
about twelve of them for snapshots, pinned versions and checkpoints. That run's total still rose from 97 to 141
MB per node between passes 100 and 200, and was about 100 MB once idle; the rise was not traced further.
