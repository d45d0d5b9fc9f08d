# An indexed pass failed its recheck after a split key had lost all of its rows

**Found by** independent tests of 0.3.0.

**Symptom.** Without any fault, every node logged an error and deleted its index, and a second attempt read all rows. The result was right.

**Cause.** The removals cancelled the indexed entries before the first round, so no summary was broadcast. Only the former holders knew the group, but
the recheck's terms for equal summaries cancel only over all workers.

**Fix.** A worker adds that term only for a summary that it has received. If just some workers have one, the terms still do not cancel. If none has,
every remaining cell enters the checksum.

**Cost.** None.

**Test.** `IndexedPassTest.splitKeyOfOneWorkerLosesAllOfItsRows`.
