# An undo aborted if one disk of three had just filled (fixed)

**Found by** the tester of the fixes for full disks.

**Symptom.** Two of four undos aborted with the disk's error. A retry 3 s later committed.

**Cause.** To release the table's lock, the staging of an undo or a reject aborted at the first full disk, before that leader could hand over.

**Fix.** The replica waits 15 s and stages once more. Meanwhile the request goes to any new leader. Only a replica that still leads
with a full disk aborts the operation.

**Cost.** If no replica has space, the abort comes 15 s later.

**Test.** `DiskReserveTest.passOrUndoCommitsIfOneOfThreeDisksHasJustFilled`. Its passes also commit without the fix, because a pass
tolerates 30 disk errors.
