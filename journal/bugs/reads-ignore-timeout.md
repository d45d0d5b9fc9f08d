# getAll, count and scan ignored withTimeout

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** Without a controller, these calls took 30 s on a handle with a timeout of 1 s. Timeouts of a
century or more overflowed.

**Cause.** Pinning a version used the controller client's fixed timeout, and pages got four times the
handle's.

**Fix.** The pin and the reads of passes use the handle's timeout. An explicit timeout also limits a whole
`getAll` or `count`, and each wait for a page. Giving the page requests the plain timeout was rejected: an
attempt gets a quarter of it, so a slow count that fits in the timeout would never finish. A timeout is capped
at ten years.

The tester of the fix found that a stalled scan waited once more for its resumption, and that
`PassClient.withReadTimeout` overflowed. One timeout covers a page and its resumptions, so a scan with a short
explicit timeout throws `UNAVAILABLE` when its node is paused, instead of resuming.

**Test.** `RowApiTest.readsEndAtTheirTimeout` and `veryLongTimeoutDoesNotOverflow`.
