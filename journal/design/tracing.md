# A trace of rounds and steps

## Problem

On 64 machines a node logged only its sums per phase and its 24 longest rounds. Those cannot say when half, 90% and all of the machines had finished a
round, or why the last ones were last. A run on 400 machines is too costly to repeat for a missing figure.

## Decision

With `-Dfdrepair.trace=true` in `FDREPAIR_NODE_JAVA_OPTS`, each node logs one line of `key=value` fields per round of a job and per step of an operation.
`bench/timeline.py` joins the lines of all nodes. A line takes about 32 bytes gzipped.

| Field | Meaning |
|---|---|
| `job`, `id`, `attempt`, `phase`, `step`, `round`, `site` | What ran. `site` has the four innermost methods that entered the round, and `steps` the offsets of steps that began in it |
| `start`, `done`, `end` | The end of the previous round, in milliseconds since the epoch. Then the milliseconds until all local workers had entered this round, and until its end |
| `cpu`, `late_cpu` | The CPU time of the background threads before and after `done`. The latter is compression, forwarding and answers to lookups |
| `kind` | The route of most of the node's bytes: `reduce`, `hubs`, `bundles` or `direct`. The last line of a job is `local` |
| `lookup_wait`, `task_wait`, `calls` | The mean worker's wait for direct lookups and for stolen tasks, and the node's direct requests |
| `rows`, `selected_rows`, `keys`, `probes`, `probe_time`, `longest_task` | The work: searches, rows of a vote, keys looked up in rounds, broadcast keys and their time, and the slowest counter |
| `sent_kb`, `received_kb`, `writes` | The job's sockets |

| Option | Judgement |
|---|---|
| **Log lines** | They survive a crash, and every tool that fetches logs gets them |
| Flight Recorder events | A recording per node is a hundred times as large, and needs a JDK to read |
| A line per logical worker | Twice the size, although a node's workers share their cores and their rounds |
| The CPU time of each worker | Its parallel tasks run on pool threads, so only the pool's sum is cheap. It includes a concurrent compaction |

## Wrong guess

The first version named the host's task as the `site` of every round, because that runs the round last. The first worker that enters now sets it.
