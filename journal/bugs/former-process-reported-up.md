# The former process of a replaced node hid the death of its replacement

**Found by** the testers of the operator's tools and of the core.

**Symptom.** The status alternated between both processes, and the former one answered `/health` with 200 while its reads failed.
After the replacement died, the node stayed `up` and was never rebuilt.

**Cause.** Requests were accepted by role and node id alone, and no process compared its own address with the shard map's.

**Fix.** A node's handshake carries the address and the replacement count in its own cluster directory. `AddressChecks` compares them with
the shard map for every request, because a paused process keeps its connections. A replaced process may only fetch the shard map. It saves that, and
exits with code 2, which systemd does not restart. A later start fails before any replica opens.

If a host name was pointed to the new machine instead, both processes have the same address, and the former one can send but receives no request. Its heartbeats
prevented the rebuild too. The controller's leader therefore counts a process's heartbeats only after it has reached that process at the node's address.
Such a process does not end by itself.

**Cost.** Up to two map lookups per request, in a cluster in which a node has moved. One call per process and controller term.

**Tests.** `ReplacedNodeProcessTest.formerProcessEnds` and `requestsOfTheFormerProcessAreRefused`;
`MembershipTest.processThatIsNotAtTheNodesAddressDoesNotPreventItsRebuild`.
