# An exception outlived a change of a later rule's determinant

**Found by** the tester of the review workflow, once, with a random checker.

**Symptom.** An exception stayed in force although a determinant of a rule that was added later had changed.

**Cause.** A new mark had no changed columns, even if a client had changed one between the marker and the commit of the
reject. Whether the checker saw this or [the same loss in an apply](apply-forgets-changed-columns.md) is not known.

**Fix.** A new mark records the columns that have changed since the marker.

**Test.** `ExceptionOverlayTest.markRecordsAColumnThatChangedDuringTheReject`.
