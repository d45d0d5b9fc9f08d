# After a restore at other addresses, `pgpass` named the former ones

**Found by** the tester of the operator's tools.

**Symptom.** A login with `pgpass` failed, and the file offered the passwords to the former hosts.

**Cause.** Only `replace-node` and the migration of a file of 0.2.0 rewrote it. An edit of `cluster.properties` did not.

**Fix.** Every command rewrites a `pgpass` that lacks a configured address. The first version, like `replace-node`, also dropped the lines for other
servers and offered their passwords to the nodes, as its tester noticed. Only the lines with this cluster's credentials are rewritten.

The certificate also names only the original hosts, as it does after `replace-node`, and stays as it is. It is its own trust anchor, so a new one
would not match the copies that SQL clients have. `docs/operations.md` says that the copy needs `verify-ca`.

**Test.** `ClusterDirectoryTest.pgpassFollowsAnEditedAddressAndOtherwiseKeepsAddedLines` and `pgpassKeepsTheLinesOfOtherServers`.
