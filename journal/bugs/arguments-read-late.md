# getAllAsync read its keys after it had returned

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** A caller that cleared its list after the call got none of 1,000 existing rows, and no error.

**Cause.** The lists were captured by a callback that runs after the controller has pinned the version.

**Fix.** The call copies its keys and columns, and takes its memory account, before it returns. The columns of
`getAsync`, which the fallback for a large row reads later, and the decision ids of `readRewrites` are copied
too.

**Test.** `RowApiTest.asynchronousReadUsesItsArgumentsAsTheyWereAtTheCall`.
