# Two refused loads in one commit delayed the next loads

**Found by** the tester of loads, as a regression of f719bb6e.

**Symptom.** Of eight concurrent loads, six exceeded `--max-change-share`. The round took 16 s instead of 2 s.

**Cause.** The first refusal excludes the later members, which return to the [queue](waiting-loads-commit-out-of-order.md). One that was refused itself meanwhile never began again, so the later loads waited until its ticket had expired.

**Fix.** An abort says whether it is final, and the leader then cancels the ticket. Cancelling it on every abort would reorder loads, because a client also aborts before it asks whether it has been excluded.

**Cost.** None. A new leader of the controller does not know the cancellation, and can still wait for 15 s once.

**Test.** `ConcurrentLoadTest.excludedLoadThatIsRefusedItselfDelaysNoLaterOne`.
