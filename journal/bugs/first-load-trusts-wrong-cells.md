# A wrong phone in the first load moved another household

**Found by** the classification of all wrong rewrites in [seven nights](../measurements/seven-nights-of-customers.md). "Wrong" is model-labelled.

**Symptom.** Under `prefer latest`, the first load gave a customer's only row the phone of another household. That row was the newest, so the household took its address.

**Cause.** Only an address that a pass had accepted was protected, because a housemate who reports a move looks the same under the phone's rule.

**Fix.** The customer's own rule tells most of them apart: a housemate shares a second value, such as the surname. A single newest row that shares none loses the phone, and keeps its address.

**Cost.** A housemate with another surname and one row, who alone reports a move in the first load, loses the phone too. That is one NULL in the review, instead of a household's addresses.
If the wrong row is the older one, it still [takes the household's address](ambiguous-selected-values.md).

**Test.** `SelectedValueTest.wrongPhoneInTheFirstLoadMovesNoHousehold`, and `newRelativeMayReportAMove` for the other side.
