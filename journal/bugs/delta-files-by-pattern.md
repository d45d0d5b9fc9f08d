# A shell pattern loaded the superseded files of a Delta table

**Found by** the tester of the clients and files.

**Symptom.** `load t delta/*.parquet` was accepted, although `load t delta` is refused.

**Cause.** Only directory arguments were checked.

**Fix.** An input of several files checks the directories of its Parquet files. One explicitly named file stays allowed.

**Test.** `InputFilesTest.refusesTheFilesOfADeltaTable`.
