# A deletion date that had lost its vote marked 50 live rows as deleted

**Found by** the tester of the engine's last fixes. `06095eaa` aborts instead.

**Symptom.** Under `email -> name where deleted_at is null`, `account -> deleted_at` and `protect email, name, account`, one of an
account's 51 rows had a date, and another row had reused its email. The pass gave all 51 rows that date.

**Cause.** The vote cleared the date, which made the emails conflict. The fallback restored it as a forced value, which its class took.

**Fix.** The fallback does not restore a value that lost a vote in a group that the row cannot leave. The pass aborts and names the rows.

**Test.** `TerminationTest.valueThatLostTheVoteIsNotRestoredAndSpreadToItsGroup`.
