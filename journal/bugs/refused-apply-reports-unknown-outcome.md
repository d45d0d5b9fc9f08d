# A refused --apply reported an unknown outcome

**Found by.** The tester of reviews.

**Symptom.** `--apply` of a dry run above the rewrite limit said that it "may or may not have been applied".

**Cause.** The controller refused it with `ABORTED`. A node also gives that code to a request that it cancels,
so the client must treat it as ambiguous.

**Fix.** The refusal is `FAILED_PRECONDITION`, like the other refusals of `--apply`, so its exit code is 2
instead of 3. No other controller command is refused with an ambiguous code.

**Test.** `AdminOutcomeTest.refusalOfAnApplyIsDefinite`.
