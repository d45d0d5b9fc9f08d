# A pass claimed that no repair exists

The tester of the repair engine found that two customers with one phone aborted a pass under `id -> zip from master` and
`phone -> zip`, although clearing a phone repairs them. The message named no rule or row.

## Cause

A vote overwrote a reference value and the next restored it. The fallback could not write a reference value, and took its
lack of progress for a proof.

## Fix

A candidate pays for giving up a reference value. The fallback treats a cell as forced if protected columns and reference
tables leave it no other value. A row whose inputs are all forced takes its group's value, and its own forced or cleared cell
decides the group.

Without `is null` conditions, a repair exists exactly if no two forced cells conflict. With one, a NULL can add a violation.
The fallback then restores the cell that it cleared, but it invents no value, so its message only says that it found no
repair.

The first attempt kept only the last step's conflicts, and had no rows to name in 4 of 3,000 random tables: a majority is
read only in every second step.

## Test

`TerminationTest`, and `RandomConstraintTest`, which compares the outcome with a fixpoint of forced values. It passed 4,000
seeds.
