# A new email confirmed a wrong zip or phone

**Found by** the tester of the [fix for reverted changes](directives-revert-real-changes.md). The first two cases were regressions of that fix, and in no release.

| Write | Result | Cause | Fix |
|---|---|---|---|
| A selected row has a wrong zip and a new email or phone | The customer moved to that zip's city | Any more specific column with the same determinants made the zip part of a move | Only a text of words and a number does, such as a street, and only for a key with many entities. A first fix asked only for several words, so a new full name still confirmed a stranger's phone |
| A trusted insert has a stranger's phone and a new email | One of the two took the other's address | All cells of a trusted insert won together | Only a similar key follows another cell of an insert |
| An edit has a wrong phone or zip and a new email, without a directive | The customer takes that key's dependents | The cells of one edit win together, and a row whose key was edited has moved | **Open.** 0.3.0 has it too |

The third has the rows of a clerk who enters a customer's new household and email, and leaves the address to the pass, which the manual promises to complete. No fix was tried.

**Tests.** `SelectedValueTest.newEmailConfirmsNoWrongZip`, `newNameOfSeveralWordsConfirmsNoWrongZip` and `trustedInsertWithANewEmailAndAWrongPhoneMovesNoHousehold`. `AmbiguousRepairTest.editedWrongPhoneBesideANewEmailMovesNoCustomer` is an expected failure.
