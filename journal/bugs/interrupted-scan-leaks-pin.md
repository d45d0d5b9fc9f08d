# An interrupted scan kept its table version

**Found by.** The tester of the fixes for interrupts.

**Symptom.** A `scan` threw `ABORTED` and returned no cursor. Its version was still readable 150 s after the
next pass, instead of 30 s.

**Cause.** The wait for the pin ended, but the request succeeded and started a lease that nobody could close.

**Fix.** `Table.pinVersion` closes a view that arrives after its wait has failed.

**Test.** `RowApiTest.anInterruptedPinIsNotRenewed`.
