# Raft errors in a run with disk faults (no bug)

**Found by** the lead, as a lead: `got a failure in InstallSnapshotRequestHandler`, `execution of a command ... failed` and
`is terminating after a fatal failure` in the node logs of a recorded history.

**Check.** The same seed, with the logs kept, gave 14 such lines. Each was on the node whose files the script had just corrupted or
truncated, and named a file with a wrong checksum, frame or section count. The two other nodes logged none.

**Why it is no bug.** A replica that reads a damaged file must not continue. What terminates is that replica's Raft node, which
`ReplicaLifecycle` restarts. The process keeps running, and the cluster was ready after each fault.
