# A waiting pass was abandoned after changes of the controller's leader

**Found by** the tester of histories.

**Symptom.** `repair --require-all-nodes` waited for a dead node. After a few changes of the controller's leader, it was
abandoned because "5 attempts each lost a worker", although it never had one.

**Cause.** A new leader cannot tell an attempt that was waiting from one whose workers have all died. It counted the
attempt as lost and at once opened another, which the next leader counted too.

**Fix.** `JobCoordinator.adoptJob` fails an attempt without workers only when the nodes and the memory for the next one
are available. Successive leaders thus inherit the same attempt.

**Cost.** A wait during which the leader changes still counts as one of the five attempts. Not counting it would need a
replicated record that the workers have started.

**Test.** `PassCoordinationTest.waitingPassSurvivesManyControllerLeaderChanges`. The wait for memory has no test.
