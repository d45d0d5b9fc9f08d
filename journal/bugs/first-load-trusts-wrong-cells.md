# A directive still selects some cells of another customer (open)

**Found by** the classification of all wrong rewrites in [seven nights](../measurements/seven-nights-of-customers.md). "Wrong" is model-labelled.

| Table | Result | Why it stays |
|---|---|---|
| Under `trust`, one trusted row has another customer's surname, and the email spells out that of the other rows | The surname spreads, and reaches the review | A married name that a trusted feed reports first looks the same, and was far more frequent |
| Under `prefer latest`, the first load gives a customer's only row the phone of another household | The newer address replaces the other | Without a write history, a housemate who reports a move looks the same. Only the surname differs, which no rule relates to the phone |
| Under `prefer latest`, a row has another customer's email, which its owner no longer has | The email spreads | No row shows that it was another's. This cause is a guess, and has no test |

**Test.** `SelectedValueTest.trustedSurnameLosesToTheOneInTheEmail` and `wrongPhoneInTheFirstLoadMovesNoHousehold` are expected failures.
