# An edited host replaced a shard by an empty one

**Found by** the tester of the fixes for replacements and restores.

**Symptom.** Six nodes shared three hosts. The remedy for a blocking fence said to enter another address for the lost node, and omitted `initial_host`. A shard then started empty on other nodes.

**Cause.** The initial placement follows from the hosts in `cluster.properties`, and nothing compared it with the data. A restore without that line had the same effect.

**Fix.** A data directory keeps a checksum of the initial placement, and the node refuses another one, naming `initial_host`. The remedy names it too.
A directory of an earlier release gets the checksum at its first start.

**Test.** `InitialHostProcessTest`.
