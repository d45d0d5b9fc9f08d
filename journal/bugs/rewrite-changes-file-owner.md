# `replace-node` as root made the local node's configuration unreadable

**Found by** the tester of the operator's tools.

**Symptom.** Root ran `replace-node` with the service's cluster directory. At its next start, that machine's node could not read `cluster.properties`, and exited with code 2.

**Cause.** The command renamed a new file with root's owner and mode 0600 over the old one. Any command that adapted `pgpass` did the same.

**Fix.** A rewritten file gets the mode, the group and the owner of the file that it replaces. A user other than root cannot set the owner, and keeps what it can.

**Test.** `ClusterDirectoryTest.rewrittenFilesKeepTheirOwnerGroupAndMode`.
