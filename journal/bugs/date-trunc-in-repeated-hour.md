# `date_trunc` merged the two hours at the end of daylight saving time

**Found by** the tester of the SQL fixes. In `Europe/Berlin`, `2026-10-25 02:30+02` was truncated to `02:00+01`, which is later, also in 0.3.0.

**Cause.** The engine truncates the local time and resolves it again. PostgreSQL keeps the offset for units below a day.

**Fix.** For those units, the local remainder is subtracted from the instant.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres`.
