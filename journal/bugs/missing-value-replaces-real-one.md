# NULL, a zero date or a lossy copy replaced a real value

**Found by** independent tests of 0.3.0.

**Symptom.** Two NULLs erased a first email of an uncommon shape, three rows of `1900-01-01` the only date of birth, and `5301` replaced `05301-9049`.

**Cause.** The email's anomaly cost counted against it even beside NULL. A zero date was no marker in the cost terms. The test for lost zeros compared whole values.

**Fix.** A real value outranks an absent one that has under three times its weight, as it already did a tied default key. Zero dates are markers. A first number without its zeros is a corrupted copy.

**Cost.** None measured.

**Test.** `CustomerInvariantTest`: "NULL needs a clear majority", `zeroDateNeedsMoreThanThreeRows` and `codeBeatsACopyWithoutItsLeadingZeroAndSuffix`.
