# An open view of a dry run changed after a reject

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** One `openAfterPass` view counted 0 dirty rows, and 5 after five decisions were rejected. An
export that ran meanwhile could mix both states.

**Cause.** A reject replaces the dry run's patch under its operation id, which was all that the view held. The
log is paged by index into the same patch, so it could skip entries.

**Fix.** Each shard records the table version at which it last replaced the patch. A view, a log reader and
`verify --pass` carry the version at which they began, and get `VERSION_EXPIRED` from a shard that has changed
since. Opening a dry run costs one more controller request. A count of the removed decisions was rejected as
the identity, because the checkpoints of earlier releases lack it.

**Test.** `DryRunViewTest`.
