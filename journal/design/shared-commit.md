# One commit for concurrent loads

**Problem.** Thirty feeds took 30 commits in series. Each has four steps on all shards and five commands of the controller, and each step waits for
the slowest machine. That was 0.55 s per load on 64 machines. On 400 it was 1.0 to 1.6 s: the commits ran from second 32 to second 78 of a merge of
107 s, and the cores were 60% idle meanwhile.

## Options

| Option | Why not, or result |
|---|---|
| One step per load, which finishes the previous load and prepares the next | The shards would be prepared all the time, so every request would ask the controller |
| Several open operations per shard, pipelined | The same number of steps, and a request could be in doubt about several decisions |
| Count and check without the lock, then commit in a batch | Two loads with the same new key would both count it as inserted, and neither would see the other's near duplicates. A serial path would have to stay for those |
| **Later loads join the one that holds the lock** | Chosen. A single load is a group of one, so there is one path |

None but the last was built.

## Design

A member is an ordinary operation of the catalog, with its own id, token, version, decision and history record. Only the first load is begun,
prepared and finished on the shards. Joining ends when it requests its commit, so a group is as large as the queue behind the lock, and a single
load never waits.

- A shard counts a member on top of the staged loads before it. Each shard does that at its own pace, so a group needs no further barrier.
- The decision commits a prefix. An abort excludes all later members, because their counts and checks assumed it. An excluded client joins the next group
  and uploads its input again; after the third exclusion it takes the lock alone. A dry run, a load of over 524,288 rows per shard, and one whose row sizes depend on stored cells never join.
- Histories and the record of changes identify a load by its position and its logical time. The finish command therefore takes one position per
  member, through the offset that a restore already uses, and the controller's clock skips one millisecond per member.
- The shards know only the first load's token. A member's is a SipHash of it, which the controller returns masked with the member's own.
- The first load waits for a member while that renews its lease, for up to 60 s. At first a group had 25 s in all, after which its members [committed one by one](../bugs/concurrent-loads-commit-one-by-one.md).

`SharedCommitTest` compares rows, counts and numbers with a serial model, under refusals and power losses. It passed 60 seeds.

## Waiting for the other loads

A group was as large as the queue behind the lock. On 400 busy nodes a commit takes about 6 s, and the uploads end seconds apart, so the first groups of a small merge had 2 and 3 loads.

| Option | Why not, or result |
|---|---|
| The loads of one client process wait for each other | It helps the benchmark, but users run one process per feed |
| A load waits for the others before it takes the lock | All 30 would then be counted and checked after the last upload, one after another on each shard |
| Loads announce themselves to the controller | More traffic and soft state for what the shards' leaders already know |
| **The first load stages, and delays its commit** | Chosen, and the only one built. The members stage as they arrive |

A staged shard reports how many other loads have opened it and not staged. With at least two, the first load polls that number until it is 0. It gives up if the number has not fallen
for as long as its own upload took, at most 60 s. So much larger loads, or loads that cannot join, at most double its time. A series of arrivals can delay it for longer, and it holds the table's lock meanwhile.

On four nodes with 3 million rows and six shared cores, 30 feeds took 3 or 4 commits before and 1 after. In alternating runs, the first night's merge took 13.0, 4.7 and 4.3 s before, and 6.4, 4.8 and 5.5 s after.
The second took 4.3, 3.7 and 3.6 s before, and 4.1, 3.2 and 4.4 s after. The machine's load average was 55 to 211, so these show no difference.

## Fewer requests

Each node sent one block per feed and shard: 24,000 requests of 21 rows on 400 machines, where the median node needed 35 s to send its parts.
`BlockBatcher` holds the last blocks of each part until a request has 64 KiB, no other part waits, or 2 s have passed. By count that leaves
about 3,200 requests. On 64 machines it only joins a node's two shards.

Not built: two hops through √n relays, which doubles the bytes; and compressed blocks, which by estimate save 2.8 CPU-s of network time for 1.7.

Two more costs grew with the cluster. The client polled each part each second with a map of 800 entries, which is 12,000 polls per second. A part
now answers after 10 s while others wait. And the benchmark's generator hashed all 4 billion ids for each shard, at 10 ns each. It now has a
specialized hash.

## What is not measured

One machine cannot show these gains: with one node of 10 million rows and two cores, the merge took 10.4 and 10.6 s with both changes, against 10.8 s on
another day without them.
