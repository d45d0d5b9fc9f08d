# Reordering the lines of a rules file turned the schedule off

**Found by.** The second tester of the operator's tools.

**Symptom.** `rules set` reported no added or removed statement, and a disabled schedule.

**Cause.** The controller compared the statements as lists, and the command as sets.

**Fix.** The controller compares sets. It does so before it proposes the command, so old logs replay
unchanged.

**Test.** `PassCoordinationTest.reorderedStatementsLeaveTheScheduleOn`.
