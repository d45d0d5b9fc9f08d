# A client that outlived a restore wrote to another table

**Found by** the tester of the operator's tools.

**Symptom.** A client had opened `orders`, which was newer than the backup. After the restore someone created `payroll`. The client read and overwrote its cells.
The lead about its shard map repeats too: a client that had seen a rebuild never found the restored leaders.

**Cause.** A table's id was a position in the controller's log, and a restored cluster reuses those. A client accepted only shard maps with a higher epoch.

**Fix.** The high 31 bits of a new table's id come from the random request id. A flag in the command selects that, so old logs replay with their old ids.
The first version broke the undo of an archived pass, which `AgeingTest` showed: `PassTransitions` used the id as the position of the table's creation. The catalog stores that position too.
A client that is offered an older or a different map has it checked by a linearizable read, whose result it adopts whatever the epoch.

**Cost.** A table id takes up to 9 bytes instead of 1 or 2 in each request and log entry.

**Tests.** `RestoreTest.handleOfARemovedTableDoesNotReachALaterTable` and `clientReturnsToTheRestoredShardMap`.
