# A change of a shard's leader restarted verify

**Found by** independent tests of 0.3.0 on 400 nodes.

**Cause.** `verify` and `check` read each shard on its leader. The coordinator assigns the shards by heartbeats, seconds before the last of 400 workers opens them. A worker that no longer led one failed
the attempt, and five such attempts abort the command. A change after the opening never mattered.

**Fix.** In `LedShards`, the workers tell each other which shards they could not open, and those that lead them by now take them. Reading on the former leader was no option, because it may lack
acknowledged writes. If no worker leads a shard within 2 s, another attempt starts as before.

**Cost.** One more round.

**Test.** `VerifyLeaderChangeTest`.
