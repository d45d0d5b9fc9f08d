# A key's events were combined against a row that could still change

**Found by** independent tests of 0.3.0.

**Symptom.** Under `--if-newer`, an event with LSN 5 overwrote 207 of 790 acknowledged writes with LSN 6, because an event with LSN 7 left that cell unchanged.
A late event passed a tombstone beside a newer one, which gave a new customer a deleted one's bank account. A deletion and an insert at the stored LSN both had no
effect. `--update-only` inserted a key that the load had deleted. `--on-duplicate first` erased a column that the file lacked.

**Cause.** Staging collapsed a key's rows into one, with its own copy of the rules for applying a row. That copy read the stored row too early, read no tombstone, and knew
neither ties nor `--update-only`. Under `first` it reversed the order, and so took a discarded later deletion for an earlier one.

**Fix.** The rows stay [event chains](../design/event-chains.md) until the commit, where `EventReplay` applies them one by one. `first` discards its losers, unless they are of
another file and write no common column. Before `finalize` the chain is still collapsed at the staging, by the same class, because 0.3.0 must apply it alike. The concurrent write and the tie remain wrong until then, and the row limit is only checked against twice its value.

**Cost.** A new field in the list of a load. The design entry has the times.

**Test.** `LoadEventsTest` and `FeedModelTest`.
