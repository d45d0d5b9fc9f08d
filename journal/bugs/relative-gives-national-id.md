# A customer got the national id of a spouse, namesake or neighbor

**Found by** the tester of the [fix for reverted changes](directives-revert-real-changes.md). That fix had brought back this bug of 0.3.0.

**Symptom.** Under `trust` or `prefer latest`, one row had the social security number of another customer with the same household, name or zip. All rows of its customer took that number.

**Cause.** So that spouses may share an email, any second shared value let an exclusive value pass, in any column.

**Fix.** Only a text can pass. A code that another entity has loses, as it did before that fix.

**Cost.** In a table whose phones are nearly all exclusive, one row's takeover of a spouse's phone is reverted, and reaches the review.

**Test.** `SelectedValueTest.newestNationalIdOfARelativeLoses`.
