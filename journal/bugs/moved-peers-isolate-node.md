# A node whose configured peers had all moved never joined

**Found by** the tester of the operator's tools.

**Symptom.** `replace-node --address` moved nodes 1 and 2 of three. Node 0 then started with an empty disk and its original `cluster.properties`, and stayed `down`.

**Cause.** A node only fetched the shard map from the addresses that it knew. The new ones were on its lost disk.

**Fix.** The other nodes still call it, and their handshakes have their addresses. A node that has reached nobody fetches the map from a caller that has moved.
Letting the others push their map was rejected: a lagging node of an original would then redirect a [restored copy](moved-copy-accepts-outdated-clients.md),
whereas a fetch passes the original's check of the addresses.

**Cost.** None once a node has reached another.

**Test.** `MovedPeersProcessTest`.
