# Zeroed pages in the retained index ended a node

**Found by** the tester of incremental passes.

**Cause.** `OwnedPartition` followed a ring of links until it returned to its start, and collected the entries. A zeroed link leads
into another ring. The checksum is verified only after the pass, because damage can occur at any time before that.

**Fix.** A walk that is longer than the array throws `CORRUPT_DATA`, which releases the index and costs one attempt. The index's
other loops only advance, and check their bounds.

**Test.** `OwnedPartitionTest.zeroedLinkEndsTheWalkOfARing`.
