# Clock skew moved a pass's deadline

**Found by** the developers, as a lead. It repeats in the simulator: with clocks 10 minutes apart and a new controller leader after
20 s, a pass with a timeout of 40 s aborted after 22 s. With the opposite skew it ran for 51 s, until the first leader was back.

**Cause.** The new leader subtracted its predecessor's wall time at the start from its own.

**Fix.** A heartbeat's response carries the age of each undecided pass, and every node continues it in monotonic time (`PassClock`).
The wall clock decides only if the new leader has heard from no leader since its own start, as after a restart of the whole cluster,
which no monotonic clock spans.

| Option | Why it was not chosen |
|---|---|
| Each member measures from when it applied the start | A restarted member replays the start, so a rolling restart would renew the timeout. |
| The leader commits the age periodically | It adds a command and a catalog format, and omits the time without a leader. |

**Cost.** A few bytes per heartbeat and running pass, and a new response message in the protocol.

**Test.** `PassCoordinationTest.passDeadlineIgnoresTheClockOfANewControllerLeader`.
