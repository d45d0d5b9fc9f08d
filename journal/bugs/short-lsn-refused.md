# Valid short LSNs were refused

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** `17/28` failed `--if-newer` and aborted a pass with `prefer latest`, also as a stored cell.

**Cause.** Any two short numbers around a slash counted as a part of a date.

**Fix.** Text is ambiguous only if one number can be a month, and an exponent only after a leading zero. A stored `1/28`
is an LSN if the input's value is an unambiguous one, or for `prefer latest` if its column has one. That costs a pass
one more reduction per such column. An input's `1/28` is refused, because rows are checked one at a time; the error says
how to pad it.

**Test.** `SequenceValueTest.firstValueIsOlder` and `FeedProcessTest.storedTextLikeADateIsAnLsnOnlyBesideAnotherLsn`.
