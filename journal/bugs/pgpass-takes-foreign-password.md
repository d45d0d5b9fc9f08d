# In a reader's directory, `pgpass` gave another server's password to the nodes

**Found by** the tester of the operator's fixes.

**Symptom.** In a directory with only `reader.password`, any command removed another server's `admin` line, and listed its password for every node.

**Cause.** For a role without a password file, `Pgpass` took the first line as that of a node that had moved.

**Fix.** It takes only lines whose address another line has with one of the cluster's passwords.

**Test.** `ClusterDirectoryTest.roleWithoutPasswordFileTakesOnlyLinesAtTheClustersAddresses`.
