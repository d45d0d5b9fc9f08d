# A repeated edit of a zip was reverted each time

**Found by** the tester of the [conditions of directives](../design/conditions-of-directives.md). It is older than those fixes.

**Symptom.** A client changed the zip `51502` to `51592`, which no other row had, three times. Each pass reverted it.

**Cause.** The edited row knew that the edit was confirmed, and led by 13. The other row did not know, saw a typo, and led by 17. The greater lead won.

**Fix.** A confirmed edit that its own row's search keeps outranks the other votes. That search still charges for overturning many entities.

**Test.** `WrongRepairTest.repeatedEditOfARareZipIsKept`.
