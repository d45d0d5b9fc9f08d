# A namesake with a wrong phone moved a household

**Found by** the tester of the [fix for reverted changes](directives-revert-real-changes.md). That fix had brought back this case of a bug of 0.3.0.

**Symptom.** Under `prefer latest`, a new customer had another household's phone, and the first name of one of its members. The household took that customer's address, at a confidence of 0.94.

**Cause.** Any second shared value made the new customer a relative, because no rule tells a first name from a surname.

**Fix.** Most of the household's rows must have that value. A first name still suffices if its member has most rows, so a move that only one inserted row of a new entity reports now has a confidence of at most 0.67.

**Cost.** A new member who shares the surname of only half of the rows, and alone reports a move, loses the phone.

**Test.** `SelectedValueTest.namesakeOfOneMemberWithAWrongPhoneMovesNoHousehold`.
