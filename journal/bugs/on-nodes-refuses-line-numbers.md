# `load --on-nodes` refuses a line number

**Found by** the tester of files and loads.

**Symptom.** `299.10` was refused as a notation of `299.1` if another node read `299.9`.

**Cause.** The key check saw each node's sample alone.

**Fix.** The client merges the reports of all nodes, and checks the keys in batches.

**Test.** `FeedProcessTest.recognizesLineNumbersAcrossTheFilesOfAllNodes`.
