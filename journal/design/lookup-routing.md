# Lookups without a broadcast, and bounded rounds

## Problem

A lookup by columns that are no determinant was broadcast, and every worker probed every key in every segment. On the
insurer table a worker made about 900 distinct such lookups per 5,000 dirty rows. Extrapolated to 400 machines, each would
probe 7 million keys. A search after rewrites took six rounds, and one round held all tuples, rewrites or selections.
[docs/count.md](../../docs/developers/count.md) describes the result. The figures here are from in-process passes on a shared machine,
in which each dirty cell has the history of a load.

## Reverse lookups

| Option | Result |
|---|---|
| Broadcast the keys to the resolvers of a small determinant, which scan their tuples | The first version. It still broadcast, rescanned in every call, and was wrong: a determinant has no group for a row with a NULL key, which a scan counted. `Grouping.createReverse` now omits those rows by definition |
| Project those tuples once, and then send rewrites | Kept for determinants with over 64 rows per tuple |
| An index of each reverse grouping | Not built. The decisions choose the columns by entropy, after the screen, and each pattern of NULLs is another grouping |
| Follow the index of one column to the current rows | Not built. It needs no list of changes, but five rounds, because the index leads to representatives and only then to their duplicates |
| Follow it to the representatives, and send each grouping's changed tuples to the owners (`3c8f0d3`) | Three rounds. In one process the changes were 14% of the counter's CPU time. On 16 machines they were 13% of the whole inference, because every grouping read all changed and inserted rows |
| Send only the addresses of changed rows, once per route (`b8ce52e`) | Kept. About 6.5% of the counter's CPU time in one process. A route's first use takes a fourth round |

The requester adds up the parts, which saves a round over adding them at the owner. A frequent value would then reach
every requester in full, so the owner rejects it, and the call repeats it as a broadcast.

## The test for shared values

It looked up the keys of all rows with a new value, and a common value has more of those the larger the table is. It needs
only the number of rows beyond the group's own, which an index without value columns has. Rows with a NULL key now count
as another entity's. The reported scores of the billing timeline were identical on seeds 1 to 3. The 64 probes per rule
still look up keys, because rows with NULL keys would otherwise make an exclusive column appear shared.

The size indexes cost the screen of 2 million insurer rows 18% more bytes, about 15% more CPU time and one reduction. A
retained index pays that in the background.

## Rounds

- A lookup cannot take fewer than three rounds in a large table, because the owner has only hashes of a uniform group.
- Searching the loaded groups while the others load was not enough alone, by analysis: the decisions ask for all rows of
  exactly those groups that a rewrite has just entered. They have looked those up before, so a lookup now loads its
  group. Together these took a search after rewrites from six rounds to four, and inference on 2 million rows from 80 to 72.
- A removed tuple of a group that is not loaded is that group's only tuple, so the owner need not ask a holder. That saved
  14% of the first count's bytes with a retained index, and no round or measurable CPU time.
- Replicating small determinants, to make their lookups local, was rejected. Their mistyped keys grow with the table.

## Memory

With 30% dirty rows, 500,000 rows per worker and a budget of 50 to 67 MB, the largest round of the first count was 13 MB. A limit of
1/64 of the budget per grouping left 8.6 MB there, and 12 MB of rewrites, because about 25 groupings are active. It is now 1/128.

With a million rows per worker and a tenth of a node's memory limits, such a pass finishes. At a twentieth it aborted, before
the routes shared their changes and the senders released their buffers; it was not repeated. Arrays under 64 KiB cannot spill,
and a pass has about a hundred counters. The changes since a retained index, a projection and the selection in a split
group are still sent in one round each.

## Keys that become heavy

A retained index knows only the split keys of its own snapshot, in which a pass has already cleared the placeholders. With
a placeholder loaded into 2% of 1.6 million rows on 32 workers, one worker received 5.0 times the mean in the first round.
With a sample of the changed rows it receives 1.15 times the mean.

## What is left

The counter is 28 to 32% of the CPU samples of a pass with a retained index, in a flat profile of cache misses: hash
slots, index arrays and dictionary entries. The largest parts are sending the changes since the index, sending the
rewrites, and the recheck's second reading of those, at about a tenth each.
