# `cluster status` said `Ready` for a node that had just been wiped

**Found by** the tester of the operator's tools.

**Symptom.** A script replaced one disk after another, and waited for `Ready` in between, as documented. It lost 9 to 20 of about
3,000 acknowledged rows, with no fault.

**Cause.** The status consisted of heartbeats, which count for 3 s or more. For that long the ended process's last one said `up`.

**Fix.** After it receives the request, the controller's leader asks every node that has a recent heartbeat. A node that does not answer
within 1.5 s is `down`. The progress of `replace-node` and the cluster's metrics take the same path. A last heartbeat at SIGTERM, or
watching connections, would miss a machine that loses power.

**Cost.** One call per node and status request. In the first 3 s of a node's pause, a request takes 1.5 s.

**Tests.** `NodeStatusTest.nodeThatHasJustEndedIsDown` and `nodeThatHasJustLostItsDiskIsNeitherReadyNorRebuilt`. The second passed
without the fix at first, because a simulated process starts instantly; it delays the heartbeats.
