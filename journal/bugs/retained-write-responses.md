# The responses of ended clients accumulated on every replica

**Found by** the design review. A client reports a write as complete only with a later write, so one that ends after 1,000
concurrent writes leaves 1,000 responses. With 4,096 such clients, that is an estimated 450 MB per replica, in every checkpoint too.

**Fix.** Above 32,768 responses, `WriteDeduplicator` discards the oldest ones of the least recently used clients. A list of unmatched
mutations counts by its length. A retry of a discarded write gets `OUTCOME_UNKNOWN`, and is never executed. Evicting whole sessions
was rejected, because clients with one write at a time would have lost their results sooner. Commands of earlier formats discard nothing.

**Test.** `WriteDeduplicatorTest.boundsTheResponsesOfClientsThatEndAfterConcurrentWrites`.
