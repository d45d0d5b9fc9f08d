# A pass aborted if a long value won a large group

**Found by** `HeapLimitProcessTest`, with the shape `LONG_VALUE_WINS_A_LARGE_GROUP`.

**Symptom.** On 128 MiB, a `guarded` pass exceeded the memory budget if a value of 1 MiB won a group of 600 rows.

**Cause.** Such a group spans many batches, and each batch sends its own request for the dispute. `KeyedAggregation` put one
copy of the reply, with the long value, into a single message for each of them.

**Fix.** A message has each key's reply once, and the further replies refer to it. The requester stores it once. This changes a message
between workers. The pass commits its 600 MiB of rewrites in 80 s on one node of 128 MiB, and in 45 s on three (single runs on a busy machine).

**Cost.** Not timed. Two integers per owned key, one per request of a key range, and no further round.

**Test.** `LongValueMemoryTest.longValueWinsAGroupOfManyBatches`, which scales the value and the budget down.
