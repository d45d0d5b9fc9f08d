# Resolutions, accepted decisions and provenance

## A value that survives the feeds

| Option | Verdict |
|---|---|
| Write the value as an edit | A feed that reloads the whole group leaves no conflict, so no pass looks at it. Not built |
| A mark in each cell, like an exception | It would have to block loads, against "later writes win", and a new row has no mark. Not built |
| **A reference value for one group, kept by the controller** | Chosen. The engine already finds groups that agree on another value than their reference's. Backups, splits and restarts carry the table's record |

The price is a limit of 1 MiB, and that a client's later edit loses too. Declaring the rule a `from` rule would have been one line, but `from` turns off the clear repairs, the
restoration of keys and the two-entities term for all of the rule's groups. Those now ask about the group. The scan for contradicting rows decoded every key of a segment, so
for resolutions it probes the column's index instead.

## Accepted decisions

An accept as a pass of its own needs no new state, but it waits for the nightly pass's lock, and a decision's id recurs every night for as long as a feed repeats its error. So the table's record
has one list of ids for all passes. A reject counts only for its pass, because its exception can end.

A reject by confidence sends no ids, since each log line has its decision's confidence. What a dry run loses is now counted under the table's lock, and not in the request. That removed the limit of 100,000 cells.

## A repeated edit

A further cost for overruling an edit that a client has repeated. Each cell says whether the second edit stays:

| Edit | 0 | 12 | **25** |
|---|---|---|---|
| `N/A`, NULL or a number as the street of 5 rows | no | yes | yes |
| The same, or a typo, among 40 rows of one entity | no | no | yes |
| Another city for a zip of 30 entities | no | yes | yes |
| A typo of that city | no | no | no |
| Another city for a zip of 100 or 300 entities | no | no | no |

An unbounded cost would let one client's retries rename a city.

## `--apply` after a load

A load that repeats the stored values still writes them, and a write supersedes a rewrite. After a full reload, an apply would commit nothing. So only a load that wrote no row keeps a dry run's own patch applicable.

| Option | Verdict |
|---|---|
| Copy the patch to a new marker | That marker's snapshot has the clients' later violations, so the pass would break its promise, and the next incremental pass would miss them. Not built |
| Let the patch ignore the reload's position | A new field of every committed patch, and a second rule in the merge. Not built |
| Commit no load that changes nothing | Changes what protects a cell from the undo of an earlier load. Not built |
| **Repeat the dry run, and apply it if its rewrites are the same** | Chosen. It is an ordinary pass, and needs no new state |

It costs a pass. If clients have added a violation in between, the rewrites differ and the apply is refused, with the number of the new dry run.

## Provenance

A load's record has the logical time of its commit, which is the time in the cells' histories, so one point read names the load. The file of a load with several takes a scan of that load's changes on one shard. `explain`
does that, and the page does not.

## The page

It uses forms and no scripts, so that the content security policy can forbid them all. The first screenshots showed long cells printed over their neighbors, which the report had always done too.

On a pass with a million decisions, three nodes and four busy cores, the first request after a restart took 1.6 s, and the next four 0.68, 0.59, 0.57 and 0.42 s. Directly after the pass, they took 2.5, 1.3, 0.68 and 0.77 s. The goal of one second
thus holds only once a node has served the page. It was not profiled; each request scans the log's decision ids. There, `accept` took 2.0 s, `resolve` 1.4 s, and a reject of 250,551 decisions 3.6 s, each once and with the JVM's start.

Three changes removed most of that: the log's decision ids are read in batches, the first page of decisions has 16 and not 16,384 divided by the shards, and a record is decoded only if
its id is requested. They were measured only together. On idle nodes, the first request took 1.6 s before, and 0.35, 0.36 and 0.59 s on three nodes after; later ones 0.65 to 0.85 s, and 0.19 s.
Within seconds of a restart it still takes about 3 s, because the warm-up pass has the cores. The start-up cache now has the page's classes too; the figures are without it.

## Not built

`delete --purge` has to rewrite segments, deltas, tombstones, patches and their decision blocks, archives of logs and changes, retained snapshots, retained indexes and Raft logs. The controller now also has cell values, in resolutions and
their passes.
