# A query of fdrepair.decisions failed on a long value with an emoji

**Found by.** The tester of the fix for unpaired surrogates, which caused it.

**Symptom.** A decision whose value had an emoji at the truncation index failed the query with 22023.

**Cause.** `Ascii.truncate` split the surrogate pair. That had produced a `?`, and `Value.of` refuses it.

**Fix.** `Abbreviations.truncateText` keeps pairs whole, and serves every truncation of users' text.

**Test.** `ReviewMessagesTest`.
