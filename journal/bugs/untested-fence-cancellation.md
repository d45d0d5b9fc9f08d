# No test required a probe to cancel a fence in flight

**Found by** the reviewer of the fences, who made `FenceStore.findFenceOrDropTicket` keep the ticket. All fence tests still passed.

**Cause.** A member [asks the owner to confirm a fence](former-process-creates-fence.md), which by itself refuses the delayed request of
`FenceTest.fenceThatArrivesAfterItsOwnerHasRestartedIsNotStored`. The ticket must still be dropped, because the owner can restart and probe
while its confirmation is in flight.

**Fix.** `FenceStoreTest` checks both orders of the probe and the store, and `fenceThatArrivesAfterTheProbeIsRefused` fails with that
mutation. It is a unit test because the simulator can delay a method's requests, but not its responses. The product is unchanged.
