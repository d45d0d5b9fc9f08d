# `--if-newer` ordered months as LSNs, and hexadecimal digits as exponents

**Found by** the tester of the file connectors, by reading.

**Symptom.** `1/26` was older than `12/25`, and `00000000000007E1` was 70.

**Cause.** Both fit the grammar of a sequence value.

**Fix.** `SequenceValue.tryParse` refuses two short decimal numbers around a slash, and several digits before an
unsigned exponent. A committed load keeps the wider grammar, so that an upgrade changes no row. `1e3` stays a number.

**Test.** `SequenceValueTest.otherTextHasNoOrder` and `committedLoadKeepsTheOrderOfAmbiguousText`.
