# Admission of transactions

## Problem

With ten times the transactions that saturate a cluster in flight, [none committed](../bugs/transaction-overload-stops-commits.md). A part that stays
prepared for a second or two is aborted, so a long queue turns all work into aborts, and each abort adds log entries.

## Options

These were compared by reasoning, apart from the two values of the limit.

| Option | Result |
|---|---|
| Abort later under load | The queue still grows without a bound, and a failed client's locks last longer |
| Refuse a prepare with the error `OVERLOADED` | The client repeats that one request, and meanwhile holds its parts on the other shards until they are overdue |
| A fixed number of parts per shard | Too many for a slow machine. The parts of an unavailable primary would fill it, and stop the transactions of all other shards |
| A limit on the shards alone | 16,000 transactions that start again every 50 ms would use the cores for refusals |
| A limit in the client alone | Does not bound many clients |
| **Both, and each adapts** | Chosen |

A leader counts each part from its arrival until its finish. It refuses a prepare with `CONFLICT` and a flag, so every client releases its other parts
at once. An abort that finds no part takes no log entry. A part that lasts over a second lowers the limit by four, and any other raises it by one. Overdue
parts then count only against their own primary.

If each shard refused at random, a transaction of many shards would rarely pass all of them. So a hash of its id gives it a share of the limit between
a half and the whole, which is equal on all shards.

A client reduces its window of attempts by a quarter after a flagged refusal, and grows it by a sixteenth per round trip. An attempt counts for at most 2 s,
because those for an unavailable shard would otherwise fill the window. A transaction waits for at most half of its remaining time: one that started just
before its deadline would end with an unknown outcome.

Tests of that design found two gaps, so parts and attempts now [weigh by their size](../bugs/prepared-parts-exhaust-heap.md), and the transactions of a
[stalled shard](../bugs/unavailable-shard-fills-transaction-window.md) wait outside the window.

## Measurements

Three nodes of 512 MiB and one client shared 32 cores with other work, at a load average of 80 to 120. The client kept a fixed number of conflict-free
transactions of four rows in flight, so the load was closed-loop. The versions alternated. Each number is the mean of the last 10 s of a run of 25 or 30 s.

| | 0.3.0 | With admission |
|---|--:|--:|
| Commits per second, 1,600 in flight | 5,140; 5,870; 3,900 | 5,370; 4,550; 6,170 |
| Commits per second, 16,000 in flight | 1; 0; 0 | 4,920; 5,410; 5,250 |
| Unknown outcomes, 16,000 in flight | 7,211; 5,559; 5,824 | 0; 0; 0 |
| Seconds until a count and a `put` command had succeeded afterwards | 16; 12; 11 | 3.0; 2.8; 2.7 |

An idle cluster takes 2 to 3 s for that check. Four clients with 4,000 transactions each committed 5,630 per second (one run). The runs with 1,600 were still
speeding up at their end, so they understate the peak of both versions.

The first limit was 512 parts, with refusals from 256 on. With 1,600 in flight it gave 7,460 commits per second against 8,050 for 0.3.0 (one run each, on a less
busy machine), and I raised it to 1,024. That difference may have been noise.

Single writes and scans needed no change. In one run each, 4,000 writes in flight gave 29,800 per second, and 40,000 gave 34,200, with some `OVERLOADED`.
8 scans of 200,000 rows read 14.2 million rows per second, and 80 read 14.1 million.

## Open

- A new leader's limit does not count the parts that it inherits. The node's pool does.
- One overloaded shard shrinks its client's window for all shards.
- Clients of 0.3.0 have no window. They can connect only until `finalize`, and were not measured.
