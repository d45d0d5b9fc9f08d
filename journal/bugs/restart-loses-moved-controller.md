# After a restart of all nodes, none found the controller's leader

**Found by** the simulator, with seed 35806.

**Symptom.** The controller had just moved a member to a substitute when all nodes restarted. The substitute was elected, but every call failed
with "does not lead controller", and the cluster did not recover. No data was lost.

**Cause.** A node saves its shard map once per second, and none had saved the move. Nodes learn the map from the leader's responses to
heartbeats, which they sent only to the members in their own map.

**Fix.** A node that leads the controller also sends its heartbeat to itself. The other nodes and the clients already fetch the map from
random nodes while they find no leader. Saving the map sooner would only have shortened the window. The fix adds no network message.

**Tests.** `MovedControllerTest`, and the seed in `FaultScenarioTest`.
