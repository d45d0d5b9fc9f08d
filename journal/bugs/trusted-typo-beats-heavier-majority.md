# One trusted typo overwrote 29 rows although it lost the weighted vote

**Found by** the tester of the repair fixes, at `5fcbc11c`, on one node and without a fault. "Wrong" is model-labelled. 0.3.0 has it too, at confidence 0.99. It is a remainder of [an earlier bug](trusted-typo-overwrites-majority.md).

**Table.** `agent_id -> agent_name, agency` and `trust feed = 'HQ' weight 10`. Each of 300 agents has 30 accepted rows, one of them from HQ. A load changes that row from `Sam Gilford` to `Sau Gilford`, or to upper case.
The other 29 rows take the new value at confidence 0.66, against a vote of 29 to 10. With a weight of 3, the typo loses.

**Promise.** [rules.md](../../docs/users/rules.md): "The votes of matching rows count N times".

**Cause.** `Support.isMoreTrustedThan` held until the other side had three times the weight, and removed the evidence of a typo. The loaded value then won as a minority.

**Fix.** It needs at least the other side's weight. Even then, `trust` [selects no evident typo](directive-spreads-errors.md).

**Test.** `WrongRepairTest.trustedTypoLosesToAHeavierMajority`.
