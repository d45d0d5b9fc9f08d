# A witness that was unreachable in an earlier outage delayed the next fence

**Found by** the reviewer of the fences. On four nodes, a restart 0.3 s after another node's kill left two shards waiting for the dead
node in 3 of 18 trials. Their only possible witness had been down during an earlier restart.

**Cause.** `FenceOwner` excludes the witnesses that have failed to issue a ticket, and cleared that set only in a later attempt. If the silent
node returned first, the set survived until the next outage, whose immediate attempt then found too few holders.

**Fix.** The set is cleared whenever no peer is silent. The choice of witnesses does not affect safety, and there is no cost.

**Test.** `FenceTest.witnessThatWasUnreachableInAnEarlierOutageHoldsTheNextFence`.
