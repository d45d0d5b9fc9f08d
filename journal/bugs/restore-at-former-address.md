# A copy with one node at a retired address never started

**Found by** the tester of the operator's tools.

**Symptom.** Node 2 listened at its configured address, all others called the one to which it had once moved, and every group waited for it.

**Cause and fix.** Those of [the copy that changed its original](restored-copy-changes-original.md).

**Test.** `ReplacedNodeProcessTest.copyAtTheRetiredAddressIsSeparateFromTheOriginal`.
