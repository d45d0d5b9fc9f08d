# An output behind `absent/..` overwrites an input

**Found by** the tester of files and loads.

**Symptom.** `run --output absent/../link/input.csv` replaced its input.

**Cause.** `StagedOutput.resolveLinks` did not resolve the links after the removed segments.

**Fix.** Each normalized prefix that exists is resolved.

**Test.** `StagedOutputTest.refusesAnInputBehindAnAbsentDirectoryAndALink`.
