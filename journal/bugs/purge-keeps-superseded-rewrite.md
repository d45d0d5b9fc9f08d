# A purged value stayed in other rows' superseded rewrites

**Found by** the tester of the feed fixes, by reading.

**Symptom.** A pass copied a person's city to six rows, but clients had written those cells before its commit. After the person's purge, the six log lines still had the city, which their rows had never had.

**Cause.** The purge kept every new value of a committed patch, because that is also the row's data. A superseded entry is not.

**Fix.** The new value of a superseded repair or resolution is redacted like that of a dry run. The flags come from the log, or from the layers below a patch that has outlived its log.
An undo's entries stay: their values are the row's own.

**Cost.** A purge hashes the start of every new value in the logs. It reads the flags only for a patch that has a purged value.

**Test.** `PurgeRedactionTest.supersededRewriteLosesTheValue`.
