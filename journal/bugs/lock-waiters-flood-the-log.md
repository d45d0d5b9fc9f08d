# Waiting for a table's lock filled the controller's log, in no order

**Found by** independent tests of 0.3.0: the operation ids rose by 10,600 in one merge, and a split waited 40 to 60 s under continuous loads and passes.

**Cause.** After each wait of 400 ms, the leader proposed the command so that the state machine would reject it. A free lock went to the oldest open poll, which says nothing
about how long a request has waited. In the test, six requests got it in the order 1, 6, 5, 4, 3, 2.

**Fix.** The leader applies the command to a copy of its catalog, and returns a refusal for the lock without a proposal. Testing only the lock would be wrong, because the retry
of a request must find the operation that it has opened. `LockWaiters` is a queue, in which a request keeps its position while it polls. A request that waits for a recovery
leaves the queue, so that it cannot delay a drop.

**Cost.** A refusal takes a linearizable read. A waiter that disappears delays the next by up to 2 s. The queue is lost with the controller's leader.

**Tests.** `BusyClusterTest.loadThatWaitsForTheLockWritesNothingToTheControllersLog` and `WaitingRequestTest.requestsGetTheLockInTheOrderOfTheirArrival`.
