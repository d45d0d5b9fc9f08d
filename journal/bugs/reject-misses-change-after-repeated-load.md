# `reject` missed two changes of a determinant after a repeated load

**Found by** the tester of the engine's fixes.

**Symptom.** A load repeated a corrected zip. A reject restored the city although a pass had since given the zip a third
value, or another reject had kept the wrong zip.

**Cause.** Any first rewrite after a repeated load counted as the same correction. A cell with an exception was never
taken as loaded, because an update of its mark also advances its change position.

**Fix.** The rewrite must restore the value that the load replaced, and the position of the cell's last write tells a
load from an update of the mark. Two corrections of over 512 bytes count as equal, because a history forgets such
values.

**Test.** `ReviewTest.rejectSkipsARowWhoseRepeatedDeterminantIsKeptOrGetsAThirdValue`.
