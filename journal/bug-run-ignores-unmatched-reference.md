# `run` does not mention a reference that matches no row (open)

**Found by** passing variations of a reference file to `run`.

**Symptom.** A CSV reference with `1907` for the input's `01907` decides nothing, and `run` succeeds without a message.

**Cause.** Only `check` counts the rows that a reference matches.

**Fix.** None was attempted. `check --input` reports it as `reference_matches_no_row`.

**Test.** `FeedProcessTest.runNamesAReferenceThatMatchesNoRow`, an expected failure.
