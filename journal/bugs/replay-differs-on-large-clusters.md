# A replay differed from its logs on 24 machines

## Symptom

Four of nine dry runs of a nightly pass on 24 machines took two or three attempts. Each time a replay failed in the interval of the unambiguous searches: three times
because it gave another response to a lookup, and twice because it omitted a call. No result was wrong.

## Causes

**The order of a response.** An endpoint listed its messages in the order of a hash map, which keeps its capacity when it is cleared. After one request with
many destinations, every later response had another order, and a replay answers the requests in another sequence. The map grows only beyond about 24 destinations,
and the replay tests have ten workers. Answering each request a second time on a fresh endpoint, with 48 workers and 20% dirty rows, showed four differences. With sorted
destinations it showed none.

**The size in a request to steal** was a share of the free memory, once that fell below twice the worker's budget. A node with a third worker has less of it.
The size is now constant unless less than about 400 MB are free. This cause fits the second message, but **was not reproduced.**

## Not fixed

The batches of a search, the key ranges of an aggregation and the rounds of the sample also follow the free memory when it is short. A replay then costs an attempt.
