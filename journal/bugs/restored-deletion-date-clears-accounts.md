# A restored deletion date cleared 51 valid accounts

**Found by** following a lead on [the earlier fix](is-null-spreads-deletion-date.md). `06095eaa` aborts instead.

**Symptom.** In that table, with `name -> account` in place of `protect account`, the pass set the account of 51 rows to NULL.

**Cause.** The fallback restored the date because the row could leave the group of `account -> deleted_at` by clearing its account.
It could not leave the group of `name -> account`, so that NULL spread.

**Fix.** `DetachFallback.wouldOverturnVote` follows the cleared inputs upstream. The pass aborts and names the rows.
Refusing every value that lost a vote would also abort the table without `name -> account`, which one cleared cell repairs.

**Cost.** The check reads the rules and not the groups' sizes, so it also refuses a row that is alone in the upstream group.

**Test.** `TerminationTest.valueThatLostTheVoteIsNotRestoredAndSpreadToItsGroup`.
