# Three lost messages ended the wait for a pass

**Found by** the full test run, in `LossyPassTest`, after speed changes had altered which messages its seed loses.

**Symptom.** With 5% of the messages lost, `awaitPass` threw `OUTCOME_UNKNOWN` while the pass ran on.

**Cause.** Each poll has 30 s, and an attempt a quarter of that. The trace showed three attempts that timed out after 7.5 s, with 7 s of searches for the leader between them.
That has a chance of about one in a thousand for each poll, and a long pass takes hundreds. The test had passed by luck.

**Fix.** A poll first has 8 s, with attempts of 2 s, and then the 30 s as before. Shorter attempts alone would fail under a slow leader. Shorter attempts for all calls would repeat writes under overload.

**Cost.** Without a controller, the wait fails after 38 s instead of 30 s.

**Test.** `LossyPassTest`, unchanged.
