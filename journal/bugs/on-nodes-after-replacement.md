# `load --on-nodes` omitted half of two machines' rows after `replace-node`

**Found by** the tester of the operator's tools.

**Symptom.** A node had moved to another host, but the client had the former cluster directory. Two nodes each read half
of their own files.

**Cause.** Nodes with equal host names were assumed to see the same files. Containers behind one host name break that
assumption too.

**Fix.** Nodes divide files only if the cluster status gives them one host and they list the same paths with the same
inodes and times. An outdated host name can then at worst make two nodes read one file, which is a duplicate key error.
Refreshing the shard map alone would not have covered containers.

**Test.** `NodeFilesTest.nodesWithOneHostNameButTheirOwnFilesReadAllOfThem`.
