# A proxy lost its `pgpass` lines when a node moved

**Found by** a developer, as a limit of [an earlier fix](pgpass-takes-foreign-wildcard.md).

**Symptom.** An operator had added lines for a proxy, with the cluster's password of every role. They were gone after a node's address changed.

**Cause.** Any address with those lines counted as a former node's.

**Fix.** `replace-node` has the previous configuration, and removes only the lines of its addresses.

After a manual edit of `cluster.properties`, nothing recorded the previous addresses. Keeping all lines would offer the passwords to
whichever server takes over a former address, and the order of the lines is the operator's. Every command therefore records the nodes' addresses in `pgpass.addresses`.
A directory that is edited before its first command of this release has no record yet, and still follows the earlier rule.

**Tests.** In `PgpassProxyTest`, `replacedNodeKeepsTheProxyLines` and `editedAddressKeepsTheProxyLines` each failed without their part of the fix.
