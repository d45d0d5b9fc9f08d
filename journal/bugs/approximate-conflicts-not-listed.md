# Conflicts under `~>` were not listed as withheld

**Found by** the tester of the clients and connectors.

**Symptom.** Under `phone ~> name` and `protect name`, `verify` reported 20 approximate violations, and `decisions` listed none. It also
omitted the conflicts that the pass created by setting cells to NULL.

**Cause.** Only a repair that the last vote had found and rejected became a withheld decision.

**Fix.** A row without a permitted repair, or with a detached NULL, gets a decision whose confidence is the prevailing value's
share. The first attempt used NaN, which the listing omits; the tester of this fix found that. After a fallback, one more vote lists the remaining
conflicts and rewrites nothing.

**Cost.** That vote, and a full pass after these conflicts, as after all withheld ones.

**Test.** `WithheldConflictTest`.

## The remaining conflicts

That fix listed cases, and a random test against a full scan of the repaired table failed on its first seed.

| Omitted | Cause |
|---|---|
| Every conflict, if the votes ended at their limit or stalled | The list was that of the last vote, which preceded its own rewrites |
| A row's second conflict | A withheld repair stood for all of the row's groups |
| A group without a verdict, or whose unread majority lost | No selected row had a conflicting value |

Now there is one rule: the list comes from a vote that changed nothing, and that vote lists every violated group and column of each row.
A consistent table lists nothing. 10,000 random tables with two passes each agree with the scan.
