# A copy at a retired address acknowledged the original's writes

**Found by** the testers of the fix for [restored copies](restored-copy-changes-original.md).

**Symptom.** The original moved node 2 from A to B. A copy was restored at new addresses, and later ran `replace-node 2 --address A`. A client of the original
had a cluster directory from before the first move. Of its 9 acknowledged writes, 3 were only in the copy. The same happened if a backup from before the move
was restored at A without a `replacement_count` line, which earlier releases did not document.

**Cause.** A copy has the original's id and passwords. A node compared only its own address and replacement count with the caller's, and both can coincide.

**Options that were rejected, on paper.**
- A random id that the controller records at the restore. The operator edits and distributes `cluster.properties` before the copy runs, so no caller could
  present it. Every restore would need a second distribution, and the documented procedure would stop working.
- One hash of the edited addresses, which `replace-node` keeps. An operator who enters a move by hand would split a healthy cluster.
- Comparing all addresses in every cluster. Processes behind proxies have different lists.

**Fix.** The addresses are all that a copy's callers know, so they are its identity. A handshake has a hash of the caller's address for each node, and
`ClusterIdentity` requires each to be that node's current address, or one from which recorded moves lead to it. A client that still reaches the original has
one of the original's current addresses, which the copy does not use.

A data directory records its addresses. A node that starts at another one without `replace-node` marks the cluster as restored, and every handshake between
nodes passes that mark on, so an empty replacement has it before it has data. A restored cluster compares all addresses of all callers. Other nodes exempt
callers that reach them through a proxy, and compare:

| Node | Addresses | Case |
|---|---|---|
| Its directory has no record | All | The backup of an earlier release |
| Empty, before its first handshake with a node | All | It could relay a write into the copy |
| Moved by `replace-node` | All | The original takes an address that the copy has left |
| Any | Those edited since its first start | A node of the copy that kept its address |
| Any | Those that the caller knows to have moved | An unedited copy on machines that the original has left |

A running client presents the moves that it has learned, except while the new address is unreachable. Without that exception it could not outlive a restore
that reverts a move.

**What no check can tell.** A caller whose directory has only the copy's addresses, and which reaches no moved node of the original, equals a client of the copy.
If a backup has a move but its `cluster.properties` lacks the count, the node at the retired address equals a former process. It exits, and names the line to add.

**Cost.** A handshake has 4 more bytes per node of the cluster, and a request one more volatile read. A restored cluster cannot be called through proxies or
host aliases. After a move, a node refuses callers that know of it until its next heartbeat; they retry.

**Tests.** `ReplacedNodeProcessTest.copyThatMovesToTheRetiredAddressRefusesOutdatedClients` and `copyThatPredatesTheMoveRefusesOutdatedClients`;
`ClusterIdentityTest`; `PeerCheckTest`.
Their cases fail if `checkCaller` or the second check of an open connection does nothing, if proxies and former addresses are not
recognized, if a caller misreports its moves, or if the handshake has a fixed size limit.
