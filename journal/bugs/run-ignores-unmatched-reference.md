# `run` did not mention a reference that matches no row

**Found by** passing variations of a reference file to `run`.

**Symptom.** A CSV reference with `1907` for the input's `01907` decided nothing, and `run` succeeded without a message.

**Cause.** Only `check` counts the rows that a reference matches.

**Fix.** With `--reference`, `run` checks its temporary table after it has written the outputs, and prints the finding as
a notice. That costs one `check`. The exit code is that of the pass.

**Test.** `FeedProcessTest.runNamesAReferenceThatMatchesNoRow`.
