# The catalog grew until it ended the controller's members

**Found by** the tester of limits, in three ways: about 500 aborted passes with 32 kB of messages each, 75 committed passes whose
counts were named by long rules, and 30 versions of a rules file of 740 kB. The design review showed that an empty member could not
fetch a catalog above 64 MiB, because a snapshot is one message.

**Cause.** The catalog kept 1,000 passes per table and every rules version, whatever their size, and a checkpoint makes several copies.

**Fix.**
- `PassArchiver` also archives by size: all tables share 1 MiB of archivable passes and 256 KiB of replaced rules. A scheduled pass
  that changed nothing goes to a second archive, from which it expires at the usual age. Listings are paged by bytes.
- A new leader archives at once, and a catalog that has shrunk gets a new snapshot within 30 s. That recovers an oversized catalog.
  A log frame is encoded in place, which saves one copy until then.
- `CatalogLimits` refuses new rules and repairs with `OVERLOADED` while the archiver is behind. The limits are in the command, so all
  replicas decide alike, and older commands have none.
- Closed operations keep at most 256 KiB of schemas and 4,000 characters of their abort reason.
- A transition that throws anything is a rejection, since it would throw on every member at every replay.

The first version also counted the passes that cannot be archived, such as those with a snapshot. A second tester filled the limit
with them on six tables, which refused every later repair. They cause no refusal; above the limit, new passes store shorter lists.

Cutting the texts of older passes was simpler, but would have shortened the documented retention.

**Cost.** The false-rule guard reads the archived rules until a repair has committed under the current ones.

**Tests.** `CatalogGrowthTest` and `ControllerStateMachineTest.commandWhoseTransitionThrowsIsRejected`.
