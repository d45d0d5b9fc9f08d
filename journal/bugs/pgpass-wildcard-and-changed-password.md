# `pgpass` lost another server's wildcard line, and kept outdated passwords

**Found by** the tester of the operator's tools.

**Symptom.** Any command removed `*:5432:*:admin:...`, and listed its password for every node. After a change of the password files, `pgpass` kept the old ones.

**Cause.** A line counted as the cluster's if it started with `*:` or had the current password, whatever its address.

**Fix.** `Pgpass` takes a role's lines that have a node's address or the current password, and all others with the same password. Only if there is none does
it take `*:*:*:`, which 0.2.0 wrote. It writes the password files' contents, escaped. If all addresses and a password change between two
commands, nothing identifies that role's lines, and they stay.

**Tests.** `ClusterDirectoryTest.pgpassKeepsTheWildcardLinesOfOtherServers` and `pgpassFollowsAChangedPassword`.
