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
