# A placeholder makes dates LSNs

**Found by** the tester of files and loads.

**Symptom.** Beside `99/99`, `prefer latest` ranked `12/25` after `1/26`. An ignored `1/1` aborted a pass over ISO
dates.

**Cause.** The check for partial dates counted ignored cells, and took any valid LSN as evidence.

**Fix.** Ignored cells are skipped, and the evidence needs a letter or a half of more than 4 digits. A column with only
`1/28` and `17/28` aborts the pass. `--if-newer` compares two cells at a time and still accepts that pair.

**Test.** `FeedProcessTest.placeholderDoesNotDecideWhetherDatesAreLsns`.
