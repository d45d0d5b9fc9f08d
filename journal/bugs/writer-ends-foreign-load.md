# Any writer could commit or abort another client's load

**Found by** reading, in the review of the promises. It repeats in the simulator.

**Symptom.** A request with a load's operation id, a small consecutive number, committed that load with whatever its shards had staged so far. For a first load that
creates a table, which needs `admin`. After a restore, a client could end a later load with the same id by accident.

**Cause.** `OperationService` checked only that the operation is a load.

**Fix.** The client that begins a load chooses a secret of 64 bits, which renewing, committing and aborting require. The request id would not do, because
readers can derive it from a new table's hash seed. A writer could also open a shard of the load, to stage its own rows there, so the shards require the secret too.

**Test.** `ClientLifetimeTest.operationIdDoesNotSufficeToEndALoad`.
