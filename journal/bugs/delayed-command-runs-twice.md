# A delayed administrative request ran twice after 256 later ones

**Found by** the tester of the core, by reading. It repeats in the simulator.

**Symptom.** A request's first attempt arrived after its retry and 256 later operations. It started a second pass, or created a dropped table again. After 256 changes of a table's
settings, it brought back a dropped index.

**Cause.** The controller took a request whose record it had evicted for a new one, as the shards [did](delayed-write-applies-twice.md).

**Fix.** The client reads the catalog's position first, and the controller refuses an unrecorded request whose position precedes an evicted record. While it waits for a lock, the
client reads the position again, unless an attempt may have been executed; otherwise a busy cluster would refuse it. A drop needs none of this, because it names a table id, and a
repeated begin of a load changes nothing.

**Cost.** One more round trip for creating a table, starting a pass, and setting rules, an index or the schedule.

**Tests.** The three `…AfterItsRecordWasEvicted` tests of `DelayedRequestTest`.
