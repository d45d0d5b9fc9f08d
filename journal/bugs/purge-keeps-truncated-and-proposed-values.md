# A purged value stayed in a guard's message and in a dry run's log

**Found by** independent tests of 0.3.0.

**Causes.**

1. The guard quotes 57 characters and an ellipsis, and the redaction matched only whole values. Four other places shorten a value or a whole message, each at another length.
2. A dry run that proposed to copy the value to other rows had it as their new value. The redaction left other rows' new values, because a committed patch is also those rows' data.

**Fix.** Any start of a purged value that an ellipsis follows is redacted, whatever its length, so no caller's limit is repeated in the redaction. The statistics of decisions that were
removed from a dry run, which had been forgotten, are redacted too. The new values of a dry run are redacted. An archived log does not record whether it was committed, so the
controller names the dry runs. The first idea, to test for the superseded flags, would have missed every dry run that had been archived.

**Test.** `PurgeRedactionTest.guardMessageLosesTheStartOfALongValue` and `dryRunsNoLongerProposeTheValue`; `PurgedValuesTest`.
