# A restart directly after `replace-node --address` left the cluster down

**Found by** the tester of the operator's tools.

**Symptom.** With three nodes, the controller's leader restarted within a second of the command. The survivors then refused the
replacement, and the controller had no leader until they got the new cluster directory. No data was lost.

**Cause.** The acknowledged address was durable only in the controller's log, because a node saves its shard map once per second.
After the restart, that log is not applied before the moved node has reported.

**Fix.** The leader sends the map to the controller's members, and acknowledges once a majority has saved it. The other nodes fetch it
from those. Without such a majority the outcome is unknown, and a repeated command saves the map again.
Accepting any caller with a higher replacement count would need no message, but a restored copy has such counts too.

**Cost.** One new method between nodes, and one round of fsyncs per `replace-node`.

**Tests.** `MovedControllerTest.acknowledgedAddressIsKnownAfterARestartWithoutALeader` and
`addressIsNotAcknowledgedUntilAMajorityHasSavedIt`, which failed without the fix.
