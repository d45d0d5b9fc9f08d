# `pgpass` took another program's `*:*:*:admin:` line for one of 0.2.0

**Found by** the tester of the operator's fixes.

**Symptom.** If the file had no other `admin` line, any command removed that line and listed its password for every node.

**Cause.** The address alone identified a line of 0.2.0. Likewise, a password alone identified a former node's line, so a rewrite also
removed the line of a proxy, or of a server with the same password.

**Fix.** A wildcard line is the cluster's if it has the role's password, or is one of the three consecutive lines with generated passwords
that 0.2.0 wrote, one of which is current. A line for another address than a node's is removed only if some node has no line yet, and that
address has the cluster's password for every role of the file.

**Limits.** After an edit of an address, [a proxy that has all those lines](pgpass-loses-proxy-lines.md) cannot be told from a former node.
A file of 0.2.0 stays as it is if all its
passwords were changed before its first migration.

**Tests.** `ClusterDirectoryTest.pgpassKeepsAWildcardLineOfARoleThatHasNoOtherLine` and the four after it failed without the fix.
`pgpassFollowsAnEditedAddressAndOtherwiseKeepsAddedLines` demanded the loss of a proxy's line, and demands that it stays.
