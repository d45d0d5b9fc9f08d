# Combined events exceeded the row limit or the heap

**Found by** independent tests of 0.3.0.

**Symptom.** 80 events that each set another column to 1 MB committed a row of 80 MB, and the next scan ended two of three nodes, again after each restart.
Six million events of one key ended the leader during the load.

**Cause.** The size was checked for each input row alone. The combiner kept two longs per losing row on the heap, and sorted all rows of a key as objects.

**Fix.** A chain is refused while it is read if its cells exceed twice the limit, and `EffectCounter` checks its result together with the stored cells. The losers are sorted
per segment in mapped files, and `EventChainBuilder` prunes a key's rows whenever it has 4,096.

**Cost.** 8 bytes of temporary disk space per losing row that can matter.

**Test.** `LoadEventsTest.eventsCannotGrowARowBeyondTheLimit` and `manyEventsOfOneKeyLeaveAShortChain`.
