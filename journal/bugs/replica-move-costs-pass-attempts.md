# A resize cost a pass its attempts, and then aborted it

**Found by** independent tests of 0.3.0.

**Symptom.** During `add-node`, each attempt of a pass of over 8 s failed at its end with `NoSuchFileException`, and the fifth aborted the pass.

**Cause.** A moved replica's directory was deleted under the worker that read it, and that worker later wrote its patch there.

**Fix.** A worker retains the directories of its shards, and the node deletes a replaced replica only when no worker does. The shard's leader fetches
the patch as after any election. Not counting such attempts would have avoided the abort, but no long pass would have finished during a resize.

**Cost.** A resize completes, and frees the old replicas' space, only after the passes that were running on them.

**Test.** `UnusableReplicaTest.passKeepsItsAttemptWhileTheReplicasOfAWorkerMoveAway`.
