# A key with an unpaired surrogate overwrote another row

**Found by.** The tester of the SQL server and the Java client. It was a lead, and repeated at once.

**Symptom.** A `put` of the Java string `"a\ud83d"` wrote the row `a?`.

**Cause.** `String.getBytes` and Protobuf both encode an unpaired surrogate as `?`. Values, filters, rules and
the names of tables, columns and indexes are encoded in the same ways.

**Fix.** `UnicodeText.checkEncodable` refuses such a string with `INVALID_INPUT`, in `Value.of` and in the
administrative calls. It costs one more scan of each string. Filters hold bytes, so the lookup of a large row
does not decode and encode its key.

**Test.** `RowApiTest.refusesTextWithAnUnpairedSurrogate`.
