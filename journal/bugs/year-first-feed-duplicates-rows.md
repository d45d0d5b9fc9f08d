# A change between yy/MM/dd and MM/dd/yy inserted stored dates again

**Found by** the tester of the file fixes.

**Symptom.** A table with `26/03/14` accepted `03/14/26`, with a notice.

**Cause.** The feed excludes both field orders of `26/03/14`. The comparison then removed only the year-first reading.

**Fix.** A cell keeps its readings if the other side excludes all of them.

**Test.** `KeySpellingTest.refusesAChangeBetweenYearFirstAndMonthFirst`.
